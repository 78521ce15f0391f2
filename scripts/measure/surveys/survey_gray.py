#!/usr/bin/env python3
"""Makes one node slow at 70% of saturation. Usage: survey_gray.py TARGET:FAULT:LEVEL..., such as leader:fsync:200, storage:loss:5 or follower:cpu:90."""
import sys
import time

from cluster import FIRST_INDEX_GROUP, run_scenario
from stress import MIXED_PROFILE, StressCluster, delay_fsync, enter_network_namespace, throttle_cpu

FAULTS = {"cpu": throttle_cpu, "fsync": delay_fsync, "loss": lambda cluster, name, percent: cluster.drop_packets([name], percent)}


def select_node(cluster, target):
    leaders = cluster.get_leaders()
    followers = [name for name in cluster.control_names if name not in leaders.values()]
    return {"leader": leaders[FIRST_INDEX_GROUP], "follower": followers[0], "storage": "s3"}[target]


def run_survey():
    with StressCluster(6, 6, 1, has_fsync_delay=True, node_flags={"g": ["--cache", "16MiB"]}) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 64), key_count=10_000, value_size=9000, pool_size=6000, is_recorded=True, **MIXED_PROFILE)
        generator.preload_keys()
        generator.set_profile(rate=0.7 * generator.measure_saturation(concurrency=512))
        for argument in sys.argv[1:]:
            target, fault, level = argument.split(":")
            time.sleep(2)
            generator.run_phase("baseline", 4)
            name = select_node(cluster, target)
            with FAULTS[fault](cluster, name, int(level)):
                generator.run_phase(argument, 12)
                status = cluster.get_status()
                print(f"STATUS node={name} leaders={cluster.get_leaders()} health={status.get('health')} problems={status.get('problems')}")
        generator.assert_history()
    return "the history has no violation"


if __name__ == "__main__":
    enter_network_namespace()
    run_scenario(run_survey)
