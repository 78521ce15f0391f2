#!/usr/bin/env python3
"""Reads when each control and storage node received its map, and prints the spread for each epoch.

Times count from the first node that reported the epoch, so they include the error of the hosts' clocks.
"""

import argparse
import collections
import concurrent.futures
import pathlib
import random
import urllib.request

CONCURRENCY = 64


def fetch_arrival(endpoint, token, node_name):
    """Returns the node's epoch and the Unix time at which it arrived."""
    request = urllib.request.Request(f"{endpoint}/metrics?node={node_name}", headers={"Authorization": "Bearer " + token})
    with urllib.request.urlopen(request, timeout=20) as response:
        metrics = dict(line.split() for line in response.read().decode().splitlines() if line.startswith("certkv_map_"))
    return int(float(metrics["certkv_map_epoch"])), float(metrics["certkv_map_received_timestamp_seconds"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=pathlib.Path)
    parser.add_argument("--rounds", type=int, default=5, help="how often to read every node")
    arguments = parser.parse_args()
    endpoints = (arguments.cluster_directory / "endpoints").read_text().strip().split(",")
    token = (arguments.cluster_directory / "admin-token").read_text().strip()
    nodes = [line.split() for line in (arguments.cluster_directory / "nodes").read_text().splitlines()]
    names = [node[0] for node in nodes if node[1] != "gateway"] * arguments.rounds

    arrivals = collections.defaultdict(dict)
    with concurrent.futures.ThreadPoolExecutor(CONCURRENCY) as pool:
        for name, (epoch, received_at) in zip(names, pool.map(lambda name: fetch_arrival(random.choice(endpoints), token, name), names)):
            arrivals[epoch][name] = received_at
    print("epoch,node_count,p50_ms,p99_ms,max_ms")
    for epoch, times_by_name in sorted(arrivals.items()):
        times = sorted(times_by_name.values())
        delays = [round(1000 * (times[int(fraction * (len(times) - 1))] - times[0])) for fraction in (0.5, 0.99, 1)]
        print(epoch, len(times), *delays, sep=",")


if __name__ == "__main__":
    main()
