#!/usr/bin/env python3
"""A gateway and the index leader are paused for 20 s while one follower is stopped. The other follower runs, but cannot
win an election. A put without X-Write-Deadline waits in the gateway's socket.

Fails if the put takes effect, over 9 s after its arrival.
"""
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, pause_machines, read_status

PAUSE_SECONDS, ATTEMPT_COUNT = 20, 4


def find_leader(cluster):
    require_setup(wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP), 30), "the index group has no leader after 30 s")
    return cluster.get_leaders()[FIRST_INDEX_GROUP]


def read_status_after_pause():
    with Cluster() as cluster:
        leader = find_leader(cluster)
        cluster.stop_nodes(next(name for name in cluster.control_names if name != leader))
        time.sleep(6)  # The stopped node may have led the root group.
        cluster.client.load_value("order", "first")
        with pause_machines(cluster, ["g0", find_leader(cluster)], PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            old_put = cluster.client.open_raw_request("PUT", "/v1/keys/order", "Content-Length: 3", body=b"old")
        return read_status(old_put)


def check_scenario():
    for _ in range(ATTEMPT_COUNT):  # An election after the pause would show it.
        assert_behavior(read_status_after_pause() != 200, f"the put got 200 over {PAUSE_SECONDS} s after its arrival")
    return f"the put was refused in {ATTEMPT_COUNT} attempts"


if __name__ == "__main__":
    run_scenario(check_scenario)
