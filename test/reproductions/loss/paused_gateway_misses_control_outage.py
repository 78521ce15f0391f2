#!/usr/bin/env python3
"""A gateway's virtual machine is paused for 20 s while all control nodes are down. A put and a delete without
X-Write-Deadline, and an admin change, wait in its sockets. The control nodes start when the pause ends, so
no group's elapsed time shows it.

Fails if one takes effect, over 9 s after its arrival.
"""
from cluster import Cluster, assert_behavior, run_scenario
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, list_applied_changes, open_changes, pause_machines

PAUSE_SECONDS, ATTEMPT_COUNT = 20, 3


def list_changes_after_pause():
    with Cluster() as cluster:
        cluster.client.load_value("order", "first")
        cluster.stop_nodes(*cluster.control_names)
        with pause_machines(cluster, ["g0"], PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            changes = open_changes(cluster)
        cluster.start_nodes(*cluster.control_names)
        return list_applied_changes(cluster, changes)


def check_scenario():
    for _ in range(ATTEMPT_COUNT):  # A slow election can use up the put's remaining time.
        applied = list_changes_after_pause()
        assert_behavior(not applied, f"changes={applied} succeeded over {PAUSE_SECONDS} s after their arrival")
    return f"the changes were refused in {ATTEMPT_COUNT} attempts"


if __name__ == "__main__":
    run_scenario(check_scenario)
