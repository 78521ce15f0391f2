#!/usr/bin/env python3
"""Three control nodes are killed. The root group and some index groups lose their majority; at least half keep it.

Fails if a key of an index group with a majority gets 503, through a restarted gateway or, within
70 s, through one that keeps running. With CERTKV_OMIT_TRIGGER=1, only two of those nodes are killed.
"""
import itertools
import os
import time

from cluster import ROOT_GROUP, Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

OUTAGE_SECONDS = 70


def select_outage(cluster):
    """Returns 3 control nodes that are a majority of the root group and of few index groups, and the other groups' ids."""
    voters = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
    index_group_ids = voters.keys() - {ROOT_GROUP}
    for names in itertools.combinations(sorted(voters[ROOT_GROUP]), 3):
        available_ids = [group_id for group_id in index_group_ids if not voters[group_id].issuperset(names)]
        if len(index_group_ids) / 2 <= len(available_ids) < len(index_group_ids):
            return names, available_ids
    return require_setup(False, f"{voters=}; expected 3 root voters that are a majority of at most half of the index groups")


def check_scenario():
    with Cluster(control_count=6, gateway_count=2, index_group_count=3) as cluster:
        names, available_ids = select_outage(cluster)
        cluster.move_tenant("default", available_ids[0])
        restarted_client = Client(cluster.port + 1, cluster.client.token)
        for client in cluster.client, restarted_client:
            client.load_value("key", "value")
        time.sleep(2)
        cluster.kill_nodes(*names[:2 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 3])
        start, failures = time.monotonic(), []
        cluster.restart_nodes("g1")
        if not wait_until(lambda: restarted_client.get_key("key").status == 200, 20):
            failures.append("the restarted gateway served no get in 20 s")
        while (elapsed_seconds := time.monotonic() - start) < OUTAGE_SECONDS:
            if not wait_until(lambda: cluster.client.get_key("key").status == 200, 10):
                failures.append(f"gets stopped after {elapsed_seconds:.0f} s: {cluster.client.get_key('key').body[:160]}")
                break
            time.sleep(1)
        assert_behavior(not failures, f"groups {available_ids} have a majority, but " + "; ".join(failures))
        return f"both gateways serve groups {available_ids}"


run_scenario(check_scenario)
