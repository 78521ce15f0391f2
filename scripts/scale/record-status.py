#!/usr/bin/env python3
"""Writes a CSV row of a cluster's status to standard output at every interval, until it is terminated."""

import argparse
import collections
import csv
import json
import pathlib
import random
import sys
import time
import urllib.request

COLUMNS = [
    "time", "epoch", "up", "recovering", "suspect", "dead", "leaderless", "placement_groups", "degraded", "unwritable",
    "moving", "missing", "bodies", "body_bytes", "repair_bodies_per_second", "repair_bytes_per_second", "dead_replicas",
]


def fetch_status(endpoint, token):
    request = urllib.request.Request(endpoint + "/v1/admin/status", headers={"Authorization": "Bearer " + token})
    with urllib.request.urlopen(request, timeout=3) as response:
        return json.load(response)


def build_row(status):
    states = collections.Counter(node["state"] for node in status["nodes"])
    placement, repair = status["placement_groups"], status["repair"]
    return [
        f"{time.time():.2f}", status["epoch"], states["up"], states["recovering"], states["suspect"], states["dead"],
        sum(not group["leader"] for group in status["groups"]),
        placement["total"], placement["degraded"], placement["unwritable"], placement["moving"], status["missing_body_count"],
        sum(node["body_count"] for node in status["nodes"]), sum(node["body_bytes"] for node in status["nodes"]),
        round(repair["bodies_per_second"]), round(repair["bytes_per_second"]),
        sum(node["replica_count"] for node in status["nodes"] if node["state"] == "dead"),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=pathlib.Path)
    parser.add_argument("--interval", type=float, default=0.5, help="seconds between rows")
    arguments = parser.parse_args()
    endpoints = (arguments.cluster_directory / "endpoints").read_text().strip().split(",")
    token = (arguments.cluster_directory / "admin-token").read_text().strip()
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(COLUMNS)
    while True:
        try:
            writer.writerow(build_row(fetch_status(random.choice(endpoints), token)))
            sys.stdout.flush()
        except OSError as error:
            print(f"{time.time():.2f} fetch status: {error}", file=sys.stderr)
        time.sleep(arguments.interval - time.time() % arguments.interval)


if __name__ == "__main__":
    main()
