#!/usr/bin/env python3
"""Prints where the time of machines and requests went between two Unix times.

RESULT_DIRECTORY has a directory per host, with the output of record-usage.py in usage.csv, of record-metrics.py in
metrics.csv, and of record-stages.py in stages.csv. A host's role is that of its nodes, or "client".
"""

import argparse
import collections
import csv
import pathlib
import statistics

SHARES = {
    "node, user": lambda usage: usage["node_cpu_seconds"] - usage["node_system_cpu_seconds"],
    "node, kernel": lambda usage: usage["node_system_cpu_seconds"],
    "kernel workers": lambda usage: usage["kernel_worker_cpu_seconds"],
    "other processes": lambda usage: usage["host_cpu_seconds"] - usage["node_cpu_seconds"] - usage["kernel_worker_cpu_seconds"],
    "stolen": lambda usage: usage["stolen_cpu_seconds"],
    "waits for disk": lambda usage: usage["disk_wait_cpu_seconds"],
    "idle": lambda usage: usage["idle_cpu_seconds"],
}
STAGES = ["authenticate", "queue", "receive", "index", "store", "fetch", "retry"]


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def get_percentile(values, percent):
    return sorted(values)[min(len(values) * percent // 100, len(values) - 1)]


def print_table(header, rows):
    print()
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(map(str, row)), "|")


def measure_host(directory, start, end):
    """Returns the host's role and the increase of each column, or None without rows or if a node ended, which lowers the sums."""
    rows = [row for row in read_rows(directory / "usage.csv") if start <= float(row["time"]) <= end]
    if not rows:
        return None
    usage = {column: float(rows[-1][column]) - float(rows[0][column]) for column in rows[0]}
    usage |= {"host": directory.name, "core_seconds": usage["time"] * int(rows[0]["core_count"])}
    role = next((row["node"].split("-")[0] for row in read_rows(directory / "metrics.csv")), "client")
    return (role, usage) if usage["node_cpu_seconds"] > 0 else None


def print_machines(directories, start, end):
    roles = collections.defaultdict(list)
    for role, usage in filter(None, (measure_host(directory, start, end) for directory in directories)):
        roles[role].append(usage)
    rows = []
    for role, hosts in sorted(roles.items()):
        core_seconds, seconds = (sum(usage[column] for usage in hosts) for column in ("core_seconds", "time"))
        packet_count = sum(usage["sent_packets"] + usage["received_packets"] for usage in hosts)
        rows.append([
            role, len(hosts), f"{sum(usage['node_cpu_seconds'] / usage['time'] for usage in hosts):.1f}",
            *(f"{sum(map(get_share, hosts)) / core_seconds:.0%}" for get_share in SHARES.values()),
            f"{max(usage['stolen_cpu_seconds'] / usage['core_seconds'] for usage in hosts):.0%}",
            f"{packet_count / seconds:,.0f}", f"{sum(usage['retransmitted_segments'] for usage in hosts) / seconds:,.0f}",
        ])
    print_table(["role", "hosts", "node cores", *SHARES, "most stolen", "packets/s per host", "retransmissions/s per host"], rows)


def print_requests(directories, start, end):
    kinds = collections.defaultdict(list)
    for row in (row for directory in directories for row in read_rows(directory / "stages.csv")):
        if row["client"] and start <= float(row["time"]) <= end:
            kinds[row["kind"]].append(row)
    rows = []
    for kind, samples in sorted(kinds.items()):
        answered = sorted((row for row in samples if row["status"].startswith("2")), key=lambda row: float(row["client"]))
        count = len(answered)
        for name, part in ("middle 20%", answered[count * 2 // 5:count * 3 // 5]), ("slowest 1%", answered[count * 99 // 100:]):
            means = {column: statistics.fmean(float(row[column]) for row in part) for column in [*STAGES, "total", "client"]}
            times = [means["client"], means["client"] - means["total"], *(means[stage] for stage in STAGES)]
            rows.append([kind, len(samples), len(samples) - count, name, *(f"{time:.1f}" for time in times)])
    print_table(["request", "samples", "failed", "mean ms of the", "total", "to and from the gateway", *STAGES], rows)


def print_repair(directories, start, end):
    """A node has finished at its last pull of more than a few bodies. Failed third writes cause smaller ones at all times."""
    minimum_count, counts, pulled_counts, finish_times = 50, collections.Counter(), collections.Counter(), {}
    for row in (row for directory in directories for row in read_rows(directory / "metrics.csv")):
        if row["metric"] == "certkv_storage_repaired_bodies_total" and float(row["time"]) <= end:
            increase, counts[row["node"]] = float(row["value"]) - counts[row["node"]], float(row["value"])
            if float(row["time"]) >= start and increase >= minimum_count:
                pulled_counts[row["node"]] += increase
                finish_times[row["node"]] = float(row["time"]) - start
    if finish_times:
        times = [f"{get_percentile(finish_times.values(), percent):.0f}" for percent in (0, 50, 90, 100)]
        print_table(["nodes that pulled", "bodies", "first finished, s", "50%", "90%", "last"], [[len(finish_times), f"{pulled_counts.total():,.0f}", *times]])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=pathlib.Path)
    parser.add_argument("start", type=float)
    parser.add_argument("end", type=float)
    arguments = parser.parse_args()
    directories = sorted(path.parent for path in arguments.result_directory.glob("*/usage.csv"))
    for print_section in print_machines, print_requests, print_repair:
        print_section(directories, arguments.start, arguments.end)


if __name__ == "__main__":
    main()
