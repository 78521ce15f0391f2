#!/usr/bin/env python3
"""Usage: measure-repair.py BINARY... with test/reproductions in PYTHONPATH, in a private network namespace.

Fills one cluster per binary with distinct small values. Then the clusters take turns to run a full audit, and to refill an
emptied storage node. Prints the time and each role's CPU time.
"""
import contextlib
import os
import pathlib
import sys
import time

from cluster import BASE_PORT, Cluster, map_parallel, require_setup, run_scenario, wait_until

KEY_COUNT = 400_000
BULK_KEY_COUNT = 5000


def read_cpu_seconds(cluster, names):
    fields = [pathlib.Path(f"/proc/{cluster.processes[name].pid}/stat").read_text().split() for name in names]
    return sum(int(field[13]) + int(field[14]) for field in fields) / os.sysconf("SC_CLK_TCK")


def measure_step(cluster, label, run):
    roles = (cluster.control_names, cluster.storage_names)
    started_at, before = time.monotonic(), [read_cpu_seconds(cluster, names) for names in roles]
    require_setup(run(), f"{label} failed")
    control, storage = (read_cpu_seconds(cluster, names) - seconds for names, seconds in zip(roles, before))
    print(f"{os.path.basename(cluster.binary)} {label}: {time.monotonic() - started_at:.1f} s, CPU control {control:.2f} s, storage {storage:.2f} s", flush=True)


def fill_cluster(cluster):
    map_parallel(lambda start: cluster.client.load_values({f"key-{index}": f"{index:0200}" for index in range(start, start + BULK_KEY_COUNT)}),
                 range(0, KEY_COUNT, BULK_KEY_COUNT), thread_count=3)


def is_refilled(cluster):
    return cluster.count_bodies().get("s2", 0) >= KEY_COUNT and not cluster.get_status()["placement_groups"]["degraded"]


def measure_binaries():
    with contextlib.ExitStack() as stack:
        clusters = []
        for index, binary in enumerate(sys.argv[1:]):
            cluster = Cluster(port=BASE_PORT + 1000 * index)
            cluster.binary = binary
            clusters.append(stack.enter_context(cluster))
            fill_cluster(cluster)
        for cluster in clusters * 3:
            measure_step(cluster, "audit", lambda cluster=cluster: cluster.run_reconciliation() == 200)
            cluster.stop_nodes("s2")
            cluster.remove_data_directory("s2")
            cluster.start_nodes("s2")
            require_setup(wait_until(lambda cluster=cluster: not is_refilled(cluster), 30), "the status misses the empty node")
            measure_step(cluster, "repair", lambda cluster=cluster: wait_until(lambda: is_refilled(cluster), 120))
        return "done"


run_scenario(measure_binaries)
