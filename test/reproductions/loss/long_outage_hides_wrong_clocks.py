#!/usr/bin/env python3
"""The control nodes are down for 90 s, and start with clocks that are 80 s ahead. The gateway keeps running with a right clock.

Fails if a key with a TTL of 200 s gets 404 over 5 s early. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 80
OUTAGE_SECONDS, TTL_SECONDS = 90, 200


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client, expiry_time = cluster.client, time.monotonic() + TTL_SECONDS
        require_setup(client.put_key("key", "value", ttl=TTL_SECONDS).status == 200, "the put failed")
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 60), "puts were refused for 60 s")
        is_absent = wait_until(lambda: client.get_key("key").status == 404, 45)
        remaining_seconds = expiry_time - time.monotonic()
        assert_behavior(not is_absent or remaining_seconds < 5, f"the key got 404 {remaining_seconds:.0f} s before its expiry")
        return f"no early expiry; {remaining_seconds=:.0f}"


if __name__ == "__main__":
    run_scenario(check_scenario)
