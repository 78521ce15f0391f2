#!/usr/bin/env python3
"""The control clocks step 4 s forward; the gateway's clock refutes that. A group is added, and the tenant moves to it.

Fails if a key with a TTL of 45 s gets 404 over 2 s early. With CERTKV_OMIT_TRIGGER=1, no group is added.
"""
import os
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS, TTL_SECONDS = 4, 45


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client, put_at = cluster.client, time.monotonic()
        require_setup(client.put_key("key", "value", ttl=TTL_SECONDS).status == 200, "the put failed")
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        require_setup(wait_until(lambda: "stepped by" in str(cluster.get_status()), 30), "the status names no step after 30 s")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.run_command("group", "add")
            wait_until(lambda: cluster.move_tenant("default", FIRST_INDEX_GROUP + 1, check=False), 20)
        require_setup(wait_until(lambda: client.get_key("key").status == 404, TTL_SECONDS + 30), "the key did not expire")
        age_seconds = time.monotonic() - put_at
        summary = f"a key with ttl={TTL_SECONDS} has status=404 after {age_seconds:.1f} s"
        assert_behavior(age_seconds > TTL_SECONDS - 2, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
