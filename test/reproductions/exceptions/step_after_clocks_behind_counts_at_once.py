#!/usr/bin/env python3
"""The control nodes restart with clocks that are an hour behind. 30 s later, under the same leader, they step to 45 s ahead.

The gateway has a right clock. Fails if a key gets 404 over 2 s before its expiry.
With CERTKV_OMIT_TRIGGER=1, the nodes restart with right clocks.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario

START_OFFSET_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -3600
LATER_OFFSET_SECONDS, TTL_SECONDS = 45, 40


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        client.load_value("permanent", "value")
        cluster.stop_nodes(*cluster.control_names)
        cluster.set_clock_offset(START_OFFSET_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        client.load_value("permanent", "value")
        time.sleep(30)
        expiry_time = time.monotonic() + TTL_SECONDS
        require_setup(client.put_key("key", "value", ttl=TTL_SECONDS).status == 200, "the put failed")
        cluster.set_clock_offset(LATER_OFFSET_SECONDS, *cluster.control_names)
        statuses = set()
        while time.monotonic() < expiry_time - 20:
            statuses.add(client.get_key("key").status)
            early_seconds = expiry_time - time.monotonic()
            assert_behavior(404 not in statuses or early_seconds < 2, f"the key got 404 {early_seconds:.0f} s before its expiry; expected 200 or 503")
            time.sleep(0.5)
        return f"the key had statuses={statuses}"


if __name__ == "__main__":
    run_scenario(check_scenario)
