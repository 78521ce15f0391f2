#!/usr/bin/env python3
"""The links between one index leader and the other control nodes have a round trip of 330 ms.

Fails if the status calls a group leaderless for 40 s while its puts succeed. With CERTKV_OMIT_TRIGGER=1, the round trip is 100 ms.
"""
import collections
import os

from cluster import ROOT_GROUP, assert_behavior, require_setup, run_scenario, wait_until
from delayed_cluster import DelayedCluster

ROUND_TRIP_SECONDS = 0.1 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 0.33


def check_scenario():
    with DelayedCluster(index_group_count=3) as cluster:
        require_setup(wait_until(lambda: len(set(cluster.get_leaders().values()) - {None, ""}) == 3, 60), "the leaders did not spread in 60 s")
        leaders = cluster.get_leaders()
        group_id = next(group_id for group_id, name in leaders.items() if name != leaders[ROOT_GROUP])
        cluster.move_tenant("default", group_id)
        cluster.slow_names, cluster.round_trip_seconds = {leaders[group_id]}, ROUND_TRIP_SECONDS
        put_statuses = collections.Counter()

        def has_reported_leader():
            put_statuses[cluster.client.put_key("key", "value").status] += 1
            return cluster.get_leaders().get(group_id)

        is_reported = wait_until(has_reported_leader, 40)
        summary = f"{group_id=} put_statuses={dict(put_statuses)} health={cluster.get_status().get('health')}"
        assert_behavior(is_reported, summary)
        return summary


run_scenario(check_scenario)
