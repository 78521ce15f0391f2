#!/usr/bin/env python3
"""Measures the open-loop scenarios of docs/performance.md on a machine with 32 cores."""

import argparse
import contextlib
import os
import pathlib
import time

import faults
import floods
from harness import (ALL_CORES, GENERATOR_CORES, SERVER_CORES, SPARE_CORES, Cluster, get_fixed_sizes, start_pinned,
                     wait_for_output)

TWENTY_CORES = "0-19"


def compare_clusters(options, workload_name, variants):
    """Alternates three times between variants of (label, server binary, key count, rates)."""
    with contextlib.ExitStack() as stack:
        runs, preloads = [], []
        for index, (label, binary, key_count, rates) in enumerate(variants):
            cluster = stack.enter_context(Cluster(options, label, 1000 * index, server_binary=binary))
            workload = cluster.write_workload(workload_name, key_count=key_count // options.key_divisor)
            cluster.move_to_cores(ALL_CORES)
            preloads.append(cluster.start_preload(workload, ALL_CORES))
            runs.append((label, cluster, workload, rates))
        for preload in preloads:
            wait_for_output(preload)
        for _, cluster, _, _ in runs:
            cluster.move_to_cores(SPARE_CORES)
        for label, cluster, workload, rates in runs * 3:
            cluster.move_to_cores(SERVER_CORES)
            cluster.print_measurements(label, workload, rates)
            cluster.move_to_cores(SPARE_CORES)


def measure_mixed(options):
    compare_clusters(options, "mixed", [
        ("baseline", options.baseline_binary, 200_000, [10_000, 20_000, 60_000]),
        ("current", options.binary, 200_000, [40_000, 50_000, 60_000, 100_000])])


def measure_small(options):
    compare_clusters(options, "small", [
        ("baseline", options.baseline_binary, 3_000_000, [30_000, 45_000, 100_000]),
        ("current", options.binary, 3_000_000, [60_000, 75_000, 90_000, 200_000]),
        ("tenth", options.binary, 300_000, [60_000])])


def measure_peak(options):
    with Cluster(options, "peak", cores=TWENTY_CORES, flags=["--gateways", 3]) as cluster:
        workload = cluster.write_workload("small", key_count=300_000 // options.key_divisor)
        # A virtual machine's first use of a page is slow, so the heaps grow to their size before the measurement.
        for label, rates, seconds in (("warm-up", [240_000], 15), ("peak", [160_000, 240_000, 280_000, 320_000], 5)):
            cluster.print_measurements(label, workload, rates, "--connections", 4096, seconds=seconds, warmup_seconds=3,
                                       cores=SPARE_CORES)
        cluster.print_measurements("hot-key", cluster.write_workload("hot-key"), [201_000] * 3, seconds=3,
                                   cores=SPARE_CORES)


def measure_index_group(options):
    with Cluster(options, "group", cores=TWENTY_CORES, flags=["--gateways", 2, "--index-groups", 1]) as cluster:
        cluster.print_measurements("one-group", cluster.write_workload("put-only"), [30_000, 50_000, 80_000],
                                   "--connections", 4096, warmup_seconds=3, cores=SPARE_CORES)


def measure_large(options):
    with Cluster(options, "large") as cluster:
        workload = cluster.write_workload("large", key_count=20_000 // options.key_divisor)
        cluster.print_with_share_delays("large", workload, [4000, 8000, 12_000, 16_000, 24_000])


def measure_writes(options):
    """The rate doubles for a tenth of each measurement."""
    with Cluster(options, "writes") as cluster:
        workload = cluster.write_workload("writes", key_count=200_000 // options.key_divisor)
        cluster.print_with_share_delays("writes", workload, [8000, 12_000, 16_000, 24_000, 40_000])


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


def measure_uniform(options):
    """Measures uniform gets over 640 MiB of values with a gateway cache of 128 MiB."""
    with Cluster(options, "uniform") as cluster:
        cluster.restart_gateway("--cache", "128MiB")
        for size, rate, connection_count in ((1 << 10, 120_000, 1024), (64 << 10, 40_000, 1024), (4 << 20, 1500, 48)):
            workload = cluster.write_workload(
                "uniform-get", f"uniform-{size}", tenant_count=1, value_sizes=get_fixed_sizes(size),
                key_count=(640 << 20) // size // options.key_divisor)
            cluster.print_measurements(f"uniform-{size}", workload, [rate], "--connections", connection_count)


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


SCENARIOS = {"mixed": measure_mixed, "small": measure_small, "large": measure_large, "writes": measure_writes,
             "peak": measure_peak, "index-group": measure_index_group, "uniform": measure_uniform,
             "operations": measure_operations, "https": measure_https,
             "floods": floods.measure_floods, "other-floods": floods.measure_other_floods,
             "busy-tenant": floods.measure_busy_tenant, "overload": floods.measure_overload,
             "storage-faults": faults.measure_storage_faults, "control-faults": faults.measure_control_faults}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--binary", type=os.path.abspath, required=True, help="certkv; also the load generator")
    parser.add_argument("--baseline-binary", type=os.path.abspath, help="older certkv, for mixed and small")
    parser.add_argument("--requests-binary", type=os.path.abspath, help="build of ./requests, for operations")
    parser.add_argument("--work-directory", type=pathlib.Path, required=True)
    parser.add_argument("--port", type=int, default=13000, help="first port; up to 3000 ports are used")
    parser.add_argument("--max-rate", type=int, default=30_000, help="highest passing rate of mixed, for overload and faults")
    parser.add_argument("--quiet-rate", type=int, default=7500, help="rate of the other tenants, for floods")
    parser.add_argument("--key-divisor", type=int, default=1, help="divides the key counts, for a trial")
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    for name in options.scenarios:
        SCENARIOS[name](options)


if __name__ == "__main__":
    main()
