#!/usr/bin/env python3
"""Compares the scores of two certkv binaries; docs/benchmark.md defines the score.

Each variant gets one preloaded cluster per workload. The clusters take turns on SERVER_CORES, and wait on SPARE_CORES.
The variants are `reference`, which is --reference over HTTP, and `http` and `streams`, which are --binary.
"""

import argparse
import contextlib
import itertools
import os
import pathlib
import threading

from harness import (ALL_CORES, SERVER_CORES, SPARE_CORES, Cluster, add_common_arguments, format_measurement,
                     read_workload, wait_for_measurements, wait_for_output)

RATE_FACTOR = 1.25
MAX_DECREASE_COUNT = 3
EVICTION_INTERVAL_SECONDS = 0.25
# A cluster is saturated once it answers less than this fraction of the offered rate.
SATURATED_FRACTION = 0.95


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


def read_steal_and_total_ticks():
    ticks = [int(field) for field in pathlib.Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def find_score(measure_rate, start_rate):
    """Raises the rate until two in a row fail, and lowers it if none has passed. Returns SCORE@RATE, or "none"."""
    measurements = []
    while len(measurements) < 2 or any(measurement["meets_limits"] for measurement in measurements[-2:]):
        measurements.append(measure_rate(start_rate * RATE_FACTOR ** len(measurements)))
    lower = (measure_rate(start_rate / RATE_FACTOR ** (step + 1)) for step in range(MAX_DECREASE_COUNT))
    best = next((measurement for measurement in itertools.chain(reversed(measurements), lower) if measurement["meets_limits"]), None)
    return format_score(best) if best else "none"


def measure_fixed_rate(measure_rate, rate):
    return format_score(measure_rate(rate))


def find_saturation(measure_rate, rate):
    """Raises the rate until the cluster is saturated, and returns the highest rate of correct answers."""
    correct_rates = [measure_rate(rate)["correct_rate"]]
    while correct_rates[-1] >= SATURATED_FRACTION * rate:
        rate *= RATE_FACTOR
        correct_rates.append(measure_rate(rate)["correct_rate"])
    return f"{max(correct_rates):.0f}/s"


SEARCHES = {"score": find_score, "fixed": measure_fixed_rate, "saturation": find_saturation}


def format_score(measurement):
    return f"{measurement['operations_per_cpu_second']:.0f}@{measurement['target_rate']:.0f}"


def run_search(options, cluster, workload, search_name, start_rate):
    def measure_rate(rate):
        flags = ["--multiplex"] if cluster.directory.name == "streams" else []
        first_steal, first_total = read_steal_and_total_ticks()
        measurement = wait_for_measurements(cluster.start_bench(workload, [round(rate)], *flags, seconds=options.seconds, warmup_seconds=2))[0]
        steal, total = read_steal_and_total_ticks()
        print(cluster.directory.name, format_measurement(measurement), f"steal={(steal - first_steal) / (total - first_total):.1%}", flush=True)
        return measurement

    cluster.move_to_cores(SERVER_CORES)
    with evict_bodies(cluster) if workload.stem == "cold" else contextlib.nullcontext():
        result = SEARCHES[search_name](measure_rate, start_rate)
    cluster.move_to_cores(SPARE_CORES)
    return result


def compare_variants(options):
    key_count = read_workload(options.workload)["key_count"] // options.key_divisor
    with contextlib.ExitStack() as stack:
        clusters = [stack.enter_context(Cluster(options, variant, 1000 * index, flags=options.cluster_flags.split(),
                                                server_binary=options.reference if variant == "reference" else options.binary))
                    for index, variant in enumerate(options.variants.split(","))]
        workloads = [cluster.write_workload(options.workload, key_count=key_count) for cluster in clusters]
        for cluster in clusters:
            if options.workload == "cold":
                cluster.restart_gateway("--cache", "32MiB")
            cluster.move_to_cores(ALL_CORES)
        for preload in [cluster.start_preload(workload, ALL_CORES) for cluster, workload in zip(clusters, workloads)]:
            wait_for_output(preload)
        for cluster in clusters:
            cluster.move_to_cores(SPARE_CORES)
        for search in options.searches:
            search_name, rates = search.split(":")
            results = {cluster: [] for cluster in clusters}
            for cluster, workload, rate in list(zip(clusters, workloads, itertools.cycle(rates.split(",")))) * options.rounds:
                results[cluster].append(run_search(options, cluster, workload, search_name, int(rate)))
            for cluster in clusters:
                print(options.workload, search_name, cluster.directory.name, *results[cluster], flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", help="a name in workloads/, such as small")
    parser.add_argument("searches", nargs="+", metavar="SEARCH:RATE[,RATE...]",
                        help=f"SEARCH is one of {', '.join(SEARCHES)}; RATE is the first rate of each variant, or of all")
    add_common_arguments(parser)
    parser.add_argument("--reference", type=os.path.abspath, required=True, help="certkv of another commit")
    parser.add_argument("--variants", default="reference,http,streams")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=5, help="of each rate")
    parser.add_argument("--cluster-flags", default="", help="for `certkv cluster up`")
    compare_variants(parser.parse_args())


if __name__ == "__main__":
    main()
