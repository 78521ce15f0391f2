#!/usr/bin/env python3
"""Prints the control nodes' CPU time when idle and at a normal load, and the handovers that overload causes.

Arguments are the phases: `cost`, `overload`, and `separate` to give each role its own CPUs.
"""
import glob
import sys
import time

from cluster import run_scenario
from stress import MIXED_PROFILE, StressCluster, divide_cpus_by_role, enter_network_namespace, find_process


def measure_control_cpu(cluster, seconds):
    """Returns the mean percentage of one CPU per control node."""
    def read_nanoseconds():
        total = 0
        for name in cluster.control_names:
            for path in glob.glob(f"/proc/{find_process(cluster, name)}/task/*/schedstat"):
                with open(path) as file:
                    total += int(file.read().split()[0])
        return total

    start = read_nanoseconds()
    time.sleep(seconds)
    return round((read_nanoseconds() - start) / 1e7 / seconds / len(cluster.control_names), 2)


def run_survey():
    with StressCluster(6, 6, 1, node_cpus=divide_cpus_by_role(), node_flags={"g": ["--cache", "16MiB"]}) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 36), key_count=1000, pool_size=2000, **MIXED_PROFILE)
        generator.preload_keys()
        results = {}
        if "cost" in sys.argv:
            time.sleep(2)
            results["idle_cpu"] = measure_control_cpu(cluster, 4)
            generator.set_profile(rate=4500)
            with generator.measure_phase("normal"):
                results["loaded_cpu"] = measure_control_cpu(cluster, 6)
        if "overload" in sys.argv:
            generator.run_phase("overload", 12, rate=4 * generator.measure_saturation(seconds=4))
            generator.run_phase("puts", 12, concurrency=2000, put_fraction=0.99)
        results["slow_verdicts"] = sum(cluster.read_file(f"{name}.stderr").count("avoiding leadership") for name in cluster.control_names)
        return str(results)


enter_network_namespace()
run_scenario(run_survey)
