#!/usr/bin/env python3
"""A gateway, the index leader and one follower are paused for 12 s. The other follower runs, but the group commits
without it. A put and a delete without X-Write-Deadline, and an admin change, wait in the gateway's sockets.

Fails if one takes effect, over 9 s after its arrival.
"""
from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, run_scenario
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, list_applied_changes, open_changes, pause_machines

PAUSE_SECONDS = 12


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_value("order", "first")
        leader = cluster.get_leaders()[FIRST_INDEX_GROUP]
        follower = next(name for name in cluster.control_names if name != leader)
        with pause_machines(cluster, ["g0", leader, follower], PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            changes = open_changes(cluster)
        applied = list_applied_changes(cluster, changes)
        assert_behavior(not applied, f"changes={applied} succeeded over {PAUSE_SECONDS} s after their arrival")
        return "the changes were refused"


if __name__ == "__main__":
    run_scenario(check_scenario)
