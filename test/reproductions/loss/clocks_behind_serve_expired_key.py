#!/usr/bin/env python3
"""The control nodes are down for 40 s, and start with clocks that are an hour behind. The gateway keeps running with a right clock.

Fails if a key whose TTL of 10 s ended during the outage gets 200. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -3600
OUTAGE_SECONDS, TTL_SECONDS = 40, 10


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        require_setup(client.put_key("key", "value", ttl=TTL_SECONDS).status == 200, "the put failed")
        expiry_time = time.monotonic() + TTL_SECONDS
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 60), "puts were refused for 60 s")
        delay_seconds = []
        for _ in range(30):
            start = time.monotonic()
            if client.get_key("key").status == 200:
                delay_seconds.append(round(start - expiry_time))
            time.sleep(0.5)
        assert_behavior(not delay_seconds, f"the key got 200 at {sorted(set(delay_seconds))} s after its expiry; expected 404 or 503")
        return "the expired key never got 200"


if __name__ == "__main__":
    run_scenario(check_scenario)
