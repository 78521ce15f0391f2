#!/usr/bin/env python3
"""All nodes restart. Of three gateways, the first to start has a clock that is an hour ahead; every other clock is right.
It takes a put with a TTL of 40 s. Its clock is corrected, the others start, and the control nodes are then down for 45 s.

Fails if the key gets 200 after its TTL. With CERTKV_OMIT_TRIGGER=1, every clock is right.
"""
import os
import time

from cluster import PORT_OFFSETS, Cluster, assert_behavior, require_setup, run_scenario, wait_until

GATEWAY_ERROR_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 3600
TTL_SECONDS, OUTAGE_SECONDS = 40, 45
PORT_OFFSETS["c"] = 4  # The default leaves ports for only two gateways.


def check_scenario():
    with Cluster(gateway_count=3, has_clock_offsets=True) as cluster:
        client = cluster.client
        cluster.stop_nodes(*cluster.names)
        cluster.set_clock_offset(GATEWAY_ERROR_SECONDS, "g0")
        cluster.start_nodes(*cluster.control_names, *cluster.storage_names, "g0")
        client.load_value("permanent", "value")
        response = client.put_key("key", "value", ttl=TTL_SECONDS)
        require_setup(response.status == 200, f"the put has status={response.status}")
        expiry = time.time() + TTL_SECONDS
        error_seconds = response.parse_json()["expires_at"] - expiry

        cluster.set_clock_offset(0, "g0")
        cluster.start_nodes("g1", "g2")
        cluster.require_healthy()
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_nodes(*cluster.control_names)
        late_seconds = [0]

        def is_key_absent():
            started_at, status = time.time(), client.get_key("key").status
            if status == 200:
                late_seconds.append(started_at - expiry)
            return status == 404

        require_setup(wait_until(is_key_absent, 120), "the key got no 404 in 120 s")
        assert_behavior(max(late_seconds) <= 2, f"the key got 200 until {max(late_seconds):.0f} s after its TTL of {TTL_SECONDS} s ended; "
                                                f"expires_at was {error_seconds:.0f} s late")
        return "the key never got 200 after its TTL"


if __name__ == "__main__":
    run_scenario(check_scenario)
