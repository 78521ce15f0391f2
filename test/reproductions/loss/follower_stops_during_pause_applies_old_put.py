#!/usr/bin/env python3
"""A gateway and the index leader are paused for 20 s. One follower is killed just after the pause starts, so the leader
still believes that it has a spare voter, and the other follower cannot win an election.

Fails if a change without X-Write-Deadline takes effect, over 9 s after its arrival.
"""
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, run_scenario
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, list_applied_changes, open_changes, pause_machines

PAUSE_SECONDS, ATTEMPT_COUNT = 20, 3


def list_changes_after_pause():
    with Cluster() as cluster:
        time.sleep(6)
        cluster.client.load_value("order", "first")
        leader = cluster.get_leaders()[FIRST_INDEX_GROUP]
        with pause_machines(cluster, ["g0", leader], PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            cluster.kill_nodes(next(name for name in cluster.control_names if name != leader))
            changes = open_changes(cluster)
        return list_applied_changes(cluster, changes)


def check_scenario():
    for attempt in range(ATTEMPT_COUNT):
        applied = list_changes_after_pause()
        assert_behavior(not applied, f"{attempt=}: changes={applied} succeeded over {PAUSE_SECONDS} s after their arrival")
    return f"the changes were refused in {ATTEMPT_COUNT} attempts"


run_scenario(check_scenario)
