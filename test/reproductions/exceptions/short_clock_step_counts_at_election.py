#!/usr/bin/env python3
"""The control nodes restart with clocks that are 40 s ahead. The gateway keeps running, and its clock is right.

Fails if a key with a TTL of 90 s gets 404 over 5 s early. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS, TTL_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 40, 90


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        put_at = time.monotonic()
        cluster.client.load_values({"key": "value"}, expiration_ttl=TTL_SECONDS)
        cluster.kill_nodes(*cluster.control_names)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: cluster.client.get_key("key").status == 404, 2 * TTL_SECONDS), "the key did not expire")
        age_seconds = time.monotonic() - put_at
        summary = f"a key with ttl={TTL_SECONDS} has status=404 after {age_seconds:.1f} s"
        assert_behavior(age_seconds > TTL_SECONDS - 5, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
