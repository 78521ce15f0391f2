#!/usr/bin/env python3
"""All nodes are down for 65 s. The only gateway starts with a clock that is 25 s ahead; every other clock is right.
Once the downtime has counted, it takes a put with a TTL of 20 s. Its clock is corrected, and the control nodes are down for 22 s.

Fails if the key gets 200 after its TTL. With CERTKV_OMIT_TRIGGER=1, every clock is right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

GATEWAY_ERROR_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 25
DOWNTIME_SECONDS, TTL_SECONDS, OUTAGE_SECONDS = 65, 20, 22


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        status = client.put_key("expires-in-downtime", "value", ttl=DOWNTIME_SECONDS).status
        require_setup(status == 200, f"the first put has status={status}")
        cluster.stop_nodes(*cluster.names)
        time.sleep(DOWNTIME_SECONDS)
        cluster.set_clock_offset(GATEWAY_ERROR_SECONDS, "g0")
        cluster.start_nodes(*cluster.names)
        require_setup(wait_until(lambda: client.get_key("expires-in-downtime").status == 404, 120), "the downtime did not count in 120 s")
        time.sleep(3)

        response = client.put_key("key", "value", ttl=TTL_SECONDS)
        require_setup(response.status == 200, f"the put has status={response.status}")
        expiry = time.time() + TTL_SECONDS
        error_seconds = response.parse_json()["expires_at"] - expiry
        print(f"problems={cluster.get_status().get('problems')}")

        cluster.set_clock_offset(0, "g0")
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
