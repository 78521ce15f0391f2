#!/usr/bin/env python3
"""The control nodes are down for 95 s, and start with clocks that are 85 s behind. The gateway keeps running with a right clock.

Fails if a key whose TTL of 90 s ended during the outage gets 200. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -85
OUTAGE_SECONDS, TTL_SECONDS = 95, 90


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        client.load_values({"key": "value"}, expiration_ttl=TTL_SECONDS)
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 60), "puts were refused for 60 s")
        time.sleep(6)  # The gateway reports its clock every 5 s.
        assert_behavior(not wait_until(lambda: client.get_key("key").status == 200, 10), "the expired key has status=200; expected 404 or 503")
        return "the expired key never got 200"


if __name__ == "__main__":
    run_scenario(check_scenario)
