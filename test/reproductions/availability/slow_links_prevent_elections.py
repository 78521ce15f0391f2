#!/usr/bin/env python3
"""All links between 3 control nodes have a round trip of 600 ms, below the documented limit of 1 s. The index leader is killed.

Fails unless a put succeeds within 90 s. With CERTKV_OMIT_TRIGGER=1, the round trip is 100 ms.
"""
import collections
import os
import time

from cluster import FIRST_INDEX_GROUP, assert_behavior, run_scenario, wait_until
from delayed_cluster import DelayedCluster

ROUND_TRIP_SECONDS = 0.1 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else float(os.environ.get("CERTKV_ROUND_TRIP_SECONDS", "0.6"))
TIMEOUT_SECONDS = 90


def check_scenario():
    with DelayedCluster() as cluster:
        cluster.client.load_value("key", "value")
        leader = cluster.get_leaders()[FIRST_INDEX_GROUP]
        cluster.slow_names, cluster.round_trip_seconds = set(cluster.control_names), ROUND_TRIP_SECONDS
        cluster.kill_nodes(leader)
        put_statuses, start = collections.Counter(), time.monotonic()

        def has_put_succeeded():
            put_statuses[cluster.client.put_key("key", "value").status] += 1
            return 200 in put_statuses

        has_recovered = wait_until(has_put_succeeded, TIMEOUT_SECONDS)
        summary = f"{ROUND_TRIP_SECONDS=} put_statuses={dict(put_statuses)} in {time.monotonic() - start:.0f} s"
        assert_behavior(has_recovered, f"{summary}; get status={cluster.client.get_key('key').status}")
        return summary


run_scenario(check_scenario)
