#!/usr/bin/env python3
"""Measures one binary under peak load, floods and faults, on a machine with 32 cores."""

import argparse
import os
import pathlib
import time

import faults
import floods
from harness import GENERATOR_CORES, Cluster, add_common_arguments, get_fixed_sizes, start_pinned, wait_for_output

PEAK_SERVER_CORES, PEAK_GENERATOR_CORES = "0-15", "16-31"


def measure_peak(options):
    with Cluster(options, "peak", cores=PEAK_SERVER_CORES, flags=["--gateways", 3]) as cluster:
        workload = cluster.write_workload("small", key_count=300_000 // options.key_divisor)
        # A virtual machine's first use of a page is slow, so the heaps grow to their size before the measurement.
        for label, rates, seconds in (("warm-up", [240_000], 15), ("peak", [160_000, 240_000, 280_000, 320_000], 5)):
            cluster.print_measurements(label, workload, rates, "--connections", 4096, seconds=seconds, warmup_seconds=3,
                                       cores=PEAK_GENERATOR_CORES)
        cluster.print_measurements("hot-key", cluster.write_workload("hot-key"), [201_000] * 3, seconds=3,
                                   cores=PEAK_GENERATOR_CORES)


def measure_index_group(options):
    with Cluster(options, "group", cores=PEAK_SERVER_CORES, flags=["--gateways", 2, "--index-groups", 1]) as cluster:
        cluster.print_measurements("one-group", cluster.write_workload("put-only"), [30_000, 50_000, 80_000],
                                   "--connections", 4096, warmup_seconds=3, cores=PEAK_GENERATOR_CORES)


def measure_https(options):
    """Measures 1 KiB gets and puts over plain HTTP, and then over HTTPS."""
    with Cluster(options, "https") as cluster:
        runs = [(operation, rates, cluster.write_workload(
            "small", operation, key_count=50_000 // options.key_divisor, tenant_count=1000, mix={operation: 1},
            value_sizes=get_fixed_sizes(1 << 10))) for operation, rates in (("get", [60_000, 300_000]), ("put", [20_000]))]
        for scheme in ("http", "https"):
            if scheme == "https":
                cluster.switch_to_https()
            for operation, rates, workload in runs:
                cluster.print_measurements(f"{scheme}-{operation}", workload, rates, "--connections", 1024, seconds=3)


def read_cpu_seconds(cluster):
    ticks = 0
    for pid in cluster.get_pids().values():
        fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def measure_operations(options):
    """Prints the server CPU per request of each operation of the `requests` program."""
    count = 100_000 // options.key_divisor
    with Cluster(options, "operations") as cluster:
        for operation in ("put", "get", "head", "range", "list-100", "list-1000", "put-if-match", "put-if-absent",
                          "put-duplicate", "put-ttl", "delete"):
            request_count = count // {"list-100": 5, "list-1000": 50}.get(operation, 1)
            start_seconds, start_time = read_cpu_seconds(cluster), time.monotonic()
            wait_for_output(start_pinned(
                GENERATOR_CORES, options.requests_binary, "-cluster-dir", cluster.directory, "-operation", operation,
                "-count", request_count, "-key-count", count))
            rate = request_count / (time.monotonic() - start_time)
            if operation == "put-ttl":
                time.sleep(3)  # includes the start of the expiry work
            print(f"{operation} {(read_cpu_seconds(cluster) - start_seconds) / request_count * 1e6:.0f}us {rate:.0f}/s",
                  flush=True)


SCENARIOS = {"peak": measure_peak, "index-group": measure_index_group, "operations": measure_operations, "https": measure_https,
             "floods": floods.measure_floods, "other-floods": floods.measure_other_floods, "overload": floods.measure_overload,
             "storage-faults": faults.measure_storage_faults, "control-faults": faults.measure_control_faults}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    add_common_arguments(parser)
    parser.add_argument("--requests-binary", type=os.path.abspath, help="build of ./requests, for operations")
    parser.add_argument("--max-rate", type=int, default=30_000, help="highest passing rate of mixed, for overload and faults")
    parser.add_argument("--quiet-rate", type=int, default=7500, help="rate of the other tenants, for floods")
    options = parser.parse_args()
    for name in options.scenarios:
        SCENARIOS[name](options)


if __name__ == "__main__":
    main()
