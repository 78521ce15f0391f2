#!/usr/bin/env python3
"""A slow index leader keeps its leadership, and also delays the gets of groups that it does not lead.

The trigger stops one leader for 80 of every 100 ms, as a CPU quota does, or with the argument `fsync` delays its
fsyncs by 300 ms. Fails if, after 20 s, the median get (or with `fsync`, put) of any group takes over 4 times as long as before.
"""
import contextlib
import sys
import time

from cluster import FIRST_INDEX_GROUP, assert_behavior, run_scenario
from stress import IS_TRIGGER_OMITTED, MIXED_PROFILE, StressCluster, delay_fsync, enter_network_namespace, throttle_cpu


def measure_medians(generators, label, request_name):
    with contextlib.ExitStack() as stack:
        summaries = {group_id: stack.enter_context(generator.measure_phase(f"{label}-group{group_id}")) for group_id, generator in generators.items()}
        time.sleep(6)
    return {group_id: summary[request_name][1] for group_id, summary in summaries.items()}


def check_slow_leader():
    is_fsync = sys.argv[1:] == ["fsync"]
    with StressCluster(6, 6, 1, has_fsync_delay=is_fsync) as cluster:
        generators = {group_id: cluster.start_generator(tokens, key_count=1000, pool_size=500, **MIXED_PROFILE)
                      for group_id, tokens in sorted(cluster.create_tokens_by_group(36).items())}
        for generator in generators.values():
            generator.preload_keys()
        for generator in generators.values():
            generator.set_profile(rate=1500)
        time.sleep(2)
        name, request_name = cluster.get_leaders()[FIRST_INDEX_GROUP], "put" if is_fsync else "get"
        before = measure_medians(generators, "baseline", request_name)
        with contextlib.nullcontext() if IS_TRIGGER_OMITTED else delay_fsync(cluster, name, 300) if is_fsync else throttle_cpu(cluster, name, 80):
            time.sleep(20)
            after = measure_medians(generators, "slow", request_name)
            message = (f"median {request_name} in ms by group: before={before} after={after}; slow_node={name} "
                       f"leaders={cluster.get_leaders()} health={cluster.get_status().get('health')}")
        assert_behavior(all(after[group_id] <= 4 * max(before[group_id], 2) for group_id in generators), message)
        return message


enter_network_namespace()
run_scenario(check_slow_leader)
