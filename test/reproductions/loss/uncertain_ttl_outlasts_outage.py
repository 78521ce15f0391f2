#!/usr/bin/env python3
"""The control nodes restart with clocks that are an hour ahead; the gateway's clock is right. A put sets a TTL of 30 s.
The clocks are corrected, and the control nodes are then down for 35 s.

Fails if the key gets 200 after its TTL. With CERTKV_OMIT_TRIGGER=1, every clock is right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 3600
TTL_SECONDS, OUTAGE_SECONDS = 30, 35


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        time.sleep(8)  # The leader logs that it has a sample of a gateway's clock.
        cluster.kill_nodes(*cluster.control_names)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        client.load_value("permanent", "value")
        response = client.put_key("key", "value", ttl=TTL_SECONDS)
        require_setup(response.status == 200, f"the put has status={response.status}")
        expiry = time.time() + TTL_SECONDS
        error_seconds = response.parse_json()["expires_at"] - expiry

        cluster.set_clock_offset(0, *cluster.control_names)
        cluster.require_healthy()
        require_setup(time.time() < expiry - 10, "the correction took too long")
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
