#!/usr/bin/env python3
"""The leader of a range move's target group is paused during the copy of keys with 600 bytes of metadata.

Fails if the move is canceled because of a clock difference, although all clocks agree. With CERTKV_OMIT_TRIGGER=1, no node is paused.
"""
import os
import re
import signal

from cluster import Cluster, assert_behavior, require_setup, run_scenario, start_thread, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def count_keys(cluster):
    return {group["id"]: group.get("key_count", 0) for group in cluster.get_status().get("groups", [])}


def check_scenario():
    with Cluster(control_count=5, index_group_count=2) as cluster:
        for batch_index in range(12):
            cluster.client.load_values({f"key-{batch_index}-{index}": "value" for index in range(2000)}, metadata={"padding": "x" * 600})
        cluster.require_healthy()
        key_counts = count_keys(cluster)
        target_id = 5 - max(key_counts, key=key_counts.get)
        require_setup(wait_until(lambda: len(set(cluster.get_leaders().values())) == 3, 90), "the three groups have no distinct leaders after 90 s")
        leader = cluster.get_leaders()[target_id]
        results = []
        move = start_thread(lambda: results.append(cluster.move_tenant("default", target_id, check=False)))
        require_setup(wait_until(lambda: count_keys(cluster).get(target_id), 60), "the target has no key after 60 s")
        if not IS_TRIGGER_OMITTED:
            cluster.signal_node(leader, signal.SIGSTOP)
        move.join()
        errors = [error for name in cluster.control_names for error in re.findall(r"the source's time differs[^\"]*", cluster.read_file(f"{name}.stderr"))]
        assert_behavior(results == [True] and not errors, f"{results=}; canceled moves: {errors}")
        return "the move was not canceled for a clock difference"


run_scenario(check_scenario)
