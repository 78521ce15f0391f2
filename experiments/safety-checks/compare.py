#!/usr/bin/env python3
"""Alternates between a build with the checks of I10 to I16 and one with remove-checks.patch, then profiles both."""

import argparse
import concurrent.futures
import contextlib
import os
import pathlib
import re
import subprocess
import sys
import time

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "scripts" / "measure"))
from harness import Cluster, format_measurement, preload_workloads, send_request, wait_for_measurements, wait_for_output
from measure import read_cpu_seconds

CHECK_FUNCTIONS = {
    "second lists, scrubs": r"confirmLists|tickScrub|runScrubTask",
    "record checksums": r"updateChecksum|appliedRecord\.writeTo|manifestFile\)\.Sync|tableSizes",
    "own reads of heads": r"isExpiryIndexed|Machine\)\.readHead$",
    "incarnations, history": r"checkPeer|/incarnation\.|checkControlHistory|checkVerification|IsDisputed|/historyfile\.",
    "deadlines, clocks": r"checkDeadline|inputAge|GetArrivalTime|lientDeadline|applyTime|readClock",
    "unknown fields": r"wire\.Check(Known|Request)",
    "paths": r"wal\.\(\*Log\)\.CheckFile|checkSegment|checkDirectory|CheckFiles",
}


def print_profile_shares(cluster, workload, rate, seconds):
    def save_profile(node):
        path = cluster.directory / f"{node}.pprof"
        with contextlib.closing(cluster.connect()) as connection:
            path.write_bytes(send_request(connection, cluster.read_description()["admin_token"], "GET",
                                          f"/debug/pprof/profile?seconds={seconds}&node={node}"))
        return path

    bench = cluster.start_bench(workload, [rate], seconds=seconds + 2)
    time.sleep(2)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        paths = list(pool.map(save_profile, cluster.get_pids()))
    wait_for_output(bench)
    for name, pattern in (CHECK_FUNCTIONS | {"all": "|".join(CHECK_FUNCTIONS.values())}).items():
        output = subprocess.run(["go", "tool", "pprof", "-top", "-nodefraction=0", f"-focus={pattern}", *paths],
                                capture_output=True, text=True, check=True).stdout
        print(f"{name}:", re.search(r"accounting for (.*)", output)[1], flush=True)


def print_background_cost(label, cluster, seconds=10):
    """A reconciliation also scrubs every replica."""
    start_seconds, end_time = read_cpu_seconds(cluster), time.monotonic() + seconds
    subprocess.run([cluster.server_binary, "reconcile", "--cluster-dir", cluster.directory], check=True, capture_output=True)
    time.sleep(max(0, end_time - time.monotonic()))
    print(f"{label} reconcile cpu={read_cpu_seconds(cluster) - start_seconds:.1f}s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload")
    parser.add_argument("rate", type=int)
    parser.add_argument("--key-count", type=int, required=True)
    parser.add_argument("--binary", type=os.path.abspath, required=True)
    parser.add_argument("--unchecked-binary", type=os.path.abspath, required=True)
    parser.add_argument("--work-directory", type=pathlib.Path, required=True)
    parser.add_argument("--port", type=int, default=13000)
    parser.add_argument("--pair-count", type=int, default=6)
    parser.add_argument("--concurrent-count", type=int, default=4, help="runs of both at once, which share the noise")
    options = parser.parse_args()
    with Cluster(options, "checked") as checked, \
            Cluster(options, "unchecked", 400, server_binary=options.unchecked_binary) as unchecked:
        runs = [(cluster, cluster.write_workload(options.workload, key_count=options.key_count, tenant_count=4000))
                for cluster in (checked, unchecked)]
        for run in runs:
            preload_workloads(*run)
        for index in range(options.pair_count):
            for cluster, workload in runs[::-1] if index % 2 else runs:
                cluster.print_measurements(cluster.directory.name, workload, [options.rate])
        for _ in range(options.concurrent_count):
            benches = [cluster.start_bench(workload, [options.rate], seconds=15) for cluster, workload in runs]
            for (cluster, _), bench in zip(runs, benches):
                print("concurrent", cluster.directory.name, format_measurement(*wait_for_measurements(bench)), flush=True)
        for cluster, workload in runs:
            print_profile_shares(cluster, workload, options.rate, seconds=15)
            print_background_cost(cluster.directory.name, cluster)


if __name__ == "__main__":
    main()
