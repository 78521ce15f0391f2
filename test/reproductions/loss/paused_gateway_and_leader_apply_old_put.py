#!/usr/bin/env python3
"""A gateway and the index leader are paused for 20 s while one follower is stopped. The other follower runs, but cannot
win an election. A put and a delete without X-Write-Deadline, and an admin change, wait in the gateway's sockets.

Fails if one takes effect, over 9 s after its arrival.
"""
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, list_applied_changes, open_changes, pause_machines

PAUSE_SECONDS, ATTEMPT_COUNT = 20, 4


def find_leader(cluster):
    require_setup(wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP), 30), "the index group has no leader after 30 s")
    return cluster.get_leaders()[FIRST_INDEX_GROUP]


def list_changes_after_pause():
    with Cluster() as cluster:
        leader = find_leader(cluster)
        cluster.stop_nodes(next(name for name in cluster.control_names if name != leader))
        time.sleep(6)  # The stopped node may have led the root group.
        cluster.client.load_value("order", "first")
        with pause_machines(cluster, ["g0", find_leader(cluster)], PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            changes = open_changes(cluster)
        return list_applied_changes(cluster, changes)


def check_scenario():
    for _ in range(ATTEMPT_COUNT):  # An election after the pause would show it.
        applied = list_changes_after_pause()
        assert_behavior(not applied, f"changes={applied} succeeded over {PAUSE_SECONDS} s after their arrival")
    return f"the changes were refused in {ATTEMPT_COUNT} attempts"


if __name__ == "__main__":
    run_scenario(check_scenario)
