#!/usr/bin/env python3
"""Prints the CPU cores and the memory that the running nodes of a `certkv cluster up` use, by role."""

import argparse
import collections
import json
import pathlib
import time


def read_cpu_seconds(pid):
    """Uses the scheduler's counters, because those in /proc/PID/stat are too coarse for an idle process."""
    return sum(int(path.read_text().split()[0]) for path in pathlib.Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def read_memory_gib(pid):
    """Returns the proportional set size, which counts the shared executable once over all processes."""
    lines = pathlib.Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("Pss:")) / 2**20


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=pathlib.Path)
    parser.add_argument("--seconds", type=float, default=60, help="length of the measurement")
    arguments = parser.parse_args()
    nodes = json.loads((arguments.cluster_directory / "cluster.json").read_text())["nodes"]
    starts = [(read_cpu_seconds(node["pid"]), time.monotonic()) for node in nodes]
    time.sleep(arguments.seconds)
    cores_by_role = collections.defaultdict(list)
    for node, (start_seconds, started_at) in zip(nodes, starts):
        cores_by_role[node["role"]].append((read_cpu_seconds(node["pid"]) - start_seconds) / (time.monotonic() - started_at))
    memory_by_role = collections.Counter()
    for node in nodes:
        memory_by_role[node["role"]] += read_memory_gib(node["pid"])
    for role, cores in cores_by_role.items():
        print(f"{role}: {sum(cores):.2f} cores, {max(cores):.3f} in the busiest process, {memory_by_role[role]:.1f} GiB")
    print(f"total: {sum(map(sum, cores_by_role.values())):.2f} cores, {memory_by_role.total():.1f} GiB")


if __name__ == "__main__":
    main()
