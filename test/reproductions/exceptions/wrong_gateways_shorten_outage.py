#!/usr/bin/env python3
"""Two of three gateways have clocks that are constantly 30 s behind, which the leader logs; g0 is right. The control nodes
are down for 45 s, and restart with clocks that are 45 s behind. They are corrected after a get and a put with a TTL.

Fails if the get returns a key after its expiry, or the new key gets 404 before its TTL ends.
With CERTKV_OMIT_TRIGGER=1, every gateway's clock is right.
"""
import os
import time

from cluster import PORT_OFFSETS, Cluster, assert_behavior, require_setup, run_scenario, wait_until

GATEWAY_ERROR_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -30
OUTAGE_SECONDS, TTL_SECONDS = 45, 60


def check_scenario():
    PORT_OFFSETS["c"] = 5  # The default leaves ports for two gateways.
    with Cluster(gateway_count=3, has_clock_offsets=True) as cluster:
        client, faults = cluster.client, []
        cluster.set_clock_offset(GATEWAY_ERROR_SECONDS, "g1", "g2")
        time.sleep(12)  # The leader receives two samples, and logs the clocks' errors.
        response = client.put_key("expired", "value", ttl=OUTAGE_SECONDS - 5)
        require_setup(response.status == 200, f"the first put has status={response.status}")
        expiry = response.parse_json()["expires_at"]
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.set_clock_offset(-OUTAGE_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        client.load_value("permanent", "value")
        time.sleep(7)  # The leader hears every gateway.
        new_expiry = time.time() + TTL_SECONDS
        response = client.put_key("new", "value", ttl=TTL_SECONDS)
        require_setup(response.status == 200, f"the second put has status={response.status}")
        late_seconds = time.time() - expiry
        if client.get_key("expired").status == 200:
            faults.append(f"a key got 200 {late_seconds:.0f} s after its expiry")
        cluster.set_clock_offset(0, *cluster.control_names)
        if wait_until(lambda: client.get_key("new").status == 404, new_expiry - time.time() - 5) and time.time() < new_expiry - 2:
            faults.append(f"a key with ttl={TTL_SECONDS} got 404 {new_expiry - time.time():.0f} s early")
        assert_behavior(not faults, "; ".join(faults))
        return "no key expired early or late"


if __name__ == "__main__":
    run_scenario(check_scenario)
