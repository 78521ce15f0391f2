#!/usr/bin/env python3
"""Compares the scores of two certkv binaries; docs/benchmark.md defines the score.

Each binary gets one preloaded cluster per workload. The clusters take turns on SERVER_CORES, and wait on SPARE_CORES.
"""

import argparse
import contextlib
import os
import threading

from harness import (ALL_CORES, SERVER_CORES, SPARE_CORES, Cluster, add_common_arguments, format_measurement,
                     read_workload, wait_for_measurements, wait_for_output)

RATE_FACTOR = 1.4
MAX_DECREASE_COUNT = 3
EVICTION_INTERVAL_SECONDS = 0.25


@contextlib.contextmanager
def evict_bodies(cluster):
    """Keeps dropping the storage nodes' files from the page cache."""
    directories = [node["data_dir"] for node in cluster.read_description()["nodes"] if node["role"] == "storage"]
    stop_event = threading.Event()

    def drop_pages():
        while not stop_event.wait(EVICTION_INTERVAL_SECONDS):
            for directory in directories:
                for path in (cluster.directory / directory).rglob("*"):
                    with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    thread = threading.Thread(target=drop_pages)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def find_highest_passing(measure_rate, start_rate):
    """Raises the rate until two in a row fail, and lowers it if none has passed. Returns a measurement, or None."""
    measurements = []
    while len(measurements) < 2 or any(measurement["meets_limits"] for measurement in measurements[-2:]):
        measurements.append(measure_rate(start_rate * RATE_FACTOR ** len(measurements)))
    if len(measurements) > 2:
        return measurements[-3]
    lower = (measure_rate(start_rate / RATE_FACTOR ** (step + 1)) for step in range(MAX_DECREASE_COUNT))
    return next((measurement for measurement in lower if measurement["meets_limits"]), None)


def measure_score(options, cluster, workload, start_rate):
    """Returns SCORE@RATE, or "none"."""
    def measure_rate(rate):
        process = cluster.start_bench(workload, [round(rate)], *options.bench_flags.split(), seconds=options.seconds,
                                      warmup_seconds=options.warmup_seconds)
        measurement = wait_for_measurements(process)[0]
        print(cluster.directory.name, format_measurement(measurement), flush=True)
        return measurement

    with evict_bodies(cluster) if workload.stem == "cold" else contextlib.nullcontext():
        result = measure_rate(start_rate) if options.fixed_rate else find_highest_passing(measure_rate, start_rate)
    return f"{result['operations_per_cpu_second']:.0f}@{result['target_rate']:.0f}" if result else "none"


def compare_binaries(options, workload_name, start_rates):
    binaries = {"reference": options.reference, "candidate": options.candidate}
    key_count = read_workload(workload_name)["key_count"] // options.key_divisor
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(Cluster(options, label, 1000 * index, flags=options.cluster_flags.split(), server_binary=binary))
                    for index, (label, binary) in enumerate(binaries.items())]
        workloads = [cluster.write_workload(workload_name, key_count=key_count) for cluster in clusters]
        for cluster in clusters:
            if workload_name == "cold":
                cluster.restart_gateway("--cache", "32MiB")
            cluster.move_to_cores(ALL_CORES)
        for preload in [cluster.start_preload(workload, ALL_CORES) for cluster, workload in zip(clusters, workloads)]:
            wait_for_output(preload)
        for cluster in clusters:
            cluster.move_to_cores(SPARE_CORES)
        scores = {cluster: [] for cluster in clusters}
        for cluster, workload, start_rate in list(zip(clusters, workloads, start_rates)) * options.rounds:
            cluster.move_to_cores(SERVER_CORES)
            scores[cluster].append(measure_score(options, cluster, workload, start_rate))
            cluster.move_to_cores(SPARE_CORES)
    for cluster in clusters:
        print(workload_name, cluster.directory.name, *scores[cluster], flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", metavar="WORKLOAD:START_RATE[:CANDIDATE_START_RATE]")
    add_common_arguments(parser)
    parser.add_argument("--reference", type=os.path.abspath, required=True, help="certkv of the first cluster")
    parser.add_argument("--candidate", type=os.path.abspath, help="certkv of the second cluster; default --binary")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=8, help="of each rate")
    parser.add_argument("--warmup-seconds", type=int, default=2, help="before each rate")
    parser.add_argument("--fixed-rate", action="store_true", help="measure only the start rate, even if it misses the limits")
    parser.add_argument("--cluster-flags", default="", help="for `certkv cluster up`")
    parser.add_argument("--bench-flags", default="", help="for `certkv bench`")
    options = parser.parse_args()
    for argument in options.workloads:
        workload_name, *rates = argument.split(":")
        compare_binaries(options, workload_name, (int(rates[0]), int(rates[-1])))


if __name__ == "__main__":
    main()
