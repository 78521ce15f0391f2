#!/usr/bin/env python3
"""Prints the duration, the CPU time and the request latency of a domain's repair and of its return.

Run it like a script of test/reproductions/load. Arguments are NAME=VALUE: `load` is the share of saturation, `size` the
value size, `keys` the number of keys, `return=no` omits the return, and `profile` a directory for CPU profiles of the repair.
"""
import contextlib
import itertools
import os
import re
import sys
import time

from cluster import map_parallel, require_setup, run_scenario, start_thread, wait_until
from stress import MIXED_PROFILE, StressCluster, enter_network_namespace

OPTIONS = {"load": "0.7", "size": "256", "keys": "600000", "return": "yes", "profile": "", **dict(argument.split("=") for argument in sys.argv[1:])}


def read_cpu_seconds(cluster):
    """Returns the CPU time of the nodes outside the killed domain, by role."""
    totals = dict.fromkeys("csg", 0.0)
    for name in set(cluster.names) - {"c3", "s3"}:
        with open(f"/proc/{cluster.processes[name].pid}/stat") as file:
            totals[name[0]] += sum(map(int, file.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return totals


def save_profile(cluster, name):
    with open(f"{OPTIONS['profile']}/{name}.pprof", "wb") as file:
        file.write(cluster.admin.send_request("GET", f"/debug/pprof/profile?node={name}&seconds=4").body)


def print_shares(cluster):
    """Prints the background share of each running node, times 32."""
    pages = {name: cluster.admin.send_request("GET", f"/metrics?node={name}").body.decode() for name in ("c0", "c1", "c2", "c4", "s0", "s1", "s2")}
    print("SHARES", {name: [round(32 * float(value)) for value in re.findall(r"^certkv_\w+_background_share (.*)", page, re.M)] for name, page in pages.items()})


def print_cpu_usage(cluster):
    """Prints each role's percentage of one core every second, until the cluster stops."""
    with contextlib.suppress(OSError):
        for (before, _), (after, _) in itertools.pairwise((read_cpu_seconds(cluster), time.sleep(1)) for _ in itertools.count()):
            print("CPU", {role: round(100 * (after[role] - before[role])) for role in after})


def count_moving_groups(cluster):
    return cluster.get_status().get("placement_groups", {}).get("moving", 1)


def measure_change(cluster, generator, label, start_change):
    """The duration runs from the first change of members until none has been in progress for 3 s."""
    start_change()
    with generator.measure_phase(label) as summary:
        require_setup(wait_until(lambda: count_moving_groups(cluster) > 0, 40), "no placement group moved")
        if OPTIONS["profile"] and label == "repair":
            start_thread(map_parallel, lambda name: save_profile(cluster, name), ["c0", "c1", "c2", "c4", "c5", "s0", "s1", "s2", "s4", "s5"])
        started_at, before = time.monotonic(), read_cpu_seconds(cluster)
        finished_at = printed_at = started_at
        while time.monotonic() < max(finished_at + 3, started_at + 15):
            time.sleep(0.25)
            if time.monotonic() > printed_at + 4:
                printed_at = time.monotonic()
                print_shares(cluster)
            if count_moving_groups(cluster) > 0:
                finished_at = time.monotonic()
        cpu_seconds = {role: round(total - before[role], 1) for role, total in read_cpu_seconds(cluster).items()}
    print(f"RESULT {label}: seconds={finished_at - started_at:.1f} cpu_seconds={cpu_seconds} in {time.monotonic() - started_at:.0f} s; "
          f"failed={sum(summary['errors'].values())} late={summary['late']} steal={summary['steal']} get={summary.get('get')} put={summary.get('put')}")


def measure_domain():
    with StressCluster(6, 6, 1, init_flags=("--repair-delay", "5s")) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 64), key_count=20_000, value_size=int(OPTIONS["size"]), pool_size=15_000, **MIXED_PROFILE)
        generator.preload_keys(prefix="a", key_count=int(OPTIONS["keys"]))
        generator.preload_keys()
        start_thread(print_cpu_usage, cluster)
        if load := float(OPTIONS["load"]):
            generator.set_profile(rate=load * generator.measure_saturation(concurrency=1024))
            before = generator.run_phase("before", 8)
            print(f"RESULT before: goodput={before['median_goodput']} steal={before['steal']} get={before['get']} put={before['put']}")
        else:
            time.sleep(5)
        measure_change(cluster, generator, "repair", lambda: cluster.kill_nodes("c3", "s3"))
        if OPTIONS["return"] == "yes":
            measure_change(cluster, generator, "return", lambda: cluster.start_nodes("c3", "s3"))
        return "measured"


enter_network_namespace()
run_scenario(measure_domain)
