#!/usr/bin/env python3
"""`certkv delete-prefix` deletes 1,100 keys of an otherwise idle tenant with 25 requests per second.

Fails unless the command deletes them all. With CERTKV_OMIT_TRIGGER=1 the limit is 100 requests per second.
"""
import os
import time

from cluster import Cluster, assert_behavior, make_values, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_values(make_values("key", 1100))
        cluster.run_command("tenant", "set", "default", "--rate-limit", 25 if HAS_TRIGGER else 100)
        time.sleep(3)
        has_succeeded = cluster.run_command("delete-prefix", "key", check=False)
        cluster.run_command("tenant", "set", "default", "--rate-limit", 0)
        wait_until(lambda: cluster.client.list_keys() is not None, 20)
        remaining_count = len(cluster.client.list_keys())
        assert_behavior(has_succeeded and remaining_count == 0, f"has_succeeded={has_succeeded} remaining_count={remaining_count}")
        return "the command deleted every key"


if __name__ == "__main__":
    run_scenario(check_scenario)
