#!/usr/bin/env python3
"""The clocks of the index leader and one follower step 40 s forward; the gateway's clock refutes that. 12 s later, the leader is restarted.

Fails if a key with a TTL of 70 s gets 404 early. With CERTKV_OMIT_TRIGGER=1, the leader keeps running.
"""
import os
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS, TTL_SECONDS = 40, 70


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        require_setup(wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP), 30), "the index group has no leader after 30 s")
        leader = cluster.get_leaders().get(FIRST_INDEX_GROUP)
        put_at = time.monotonic()
        require_setup(client.put_key("key", "value", ttl=TTL_SECONDS).status == 200, "the put failed")
        cluster.set_clock_offset(STEP_SECONDS, leader, next(name for name in cluster.control_names if name != leader))
        require_setup(wait_until(lambda: "stepped by" in str(cluster.get_status()), 30), "the status names no step after 30 s")
        time.sleep(12)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.kill_nodes(leader)
            require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 30), "puts were refused for 30 s")
            cluster.start_nodes(leader)
        wait_until(lambda: client.get_key("key").status == 404, put_at + TTL_SECONDS - 10 - time.monotonic())
        status, age_seconds = client.get_key("key").status, time.monotonic() - put_at
        assert_behavior(status != 404 or age_seconds > TTL_SECONDS - 1, f"a key with ttl={TTL_SECONDS} has {status=} after {age_seconds:.1f} s")
        return f"{status=} after {age_seconds:.1f} s"


if __name__ == "__main__":
    run_scenario(check_scenario)
