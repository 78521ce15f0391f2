#!/usr/bin/env python3
"""Writes a CSV row to standard output whenever a metric of one of HOST's nodes has changed, until it is terminated."""

import argparse
import csv
import pathlib
import random
import re
import sys
import time
import urllib.request

DEFAULT_PATTERN = r"certkv_\w*(repair|background_share|scrubs|snapshots|_passes|listed_references|group_commits|uploaded|sent_bodies|lookups|write_entries|body_cache|leader_values|retries|_seconds_(sum|count))"


def fetch_metrics(url, token, pattern):
    request = urllib.request.Request(url, headers={"Authorization": "Bearer " + token})
    with urllib.request.urlopen(request, timeout=2) as response:
        return [line.rsplit(" ", 1) for line in response.read().decode().splitlines() if re.match(pattern, line)]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=pathlib.Path)
    parser.add_argument("host")
    parser.add_argument("--interval", type=float, default=2, help="seconds between samples")
    parser.add_argument("--pattern", default=DEFAULT_PATTERN, help="regular expression for the start of a metric's name")
    arguments = parser.parse_args()
    endpoints = (arguments.cluster_directory / "endpoints").read_text().strip().split(",")
    token = (arguments.cluster_directory / "admin-token").read_text().strip()
    nodes = [line.split() for line in (arguments.cluster_directory / "nodes").read_text().splitlines()]
    writer = csv.writer(sys.stdout, lineterminator="\n")
    writer.writerow(["time", "node", "metric", "value"])
    last_values = {}
    while True:
        for name, role, _, host, port in (node for node in nodes if node[3] == arguments.host):
            url = f"http://{host}:{port}/metrics" if role == "gateway" else f"{random.choice(endpoints)}/metrics?node={name}"
            try:
                metrics = fetch_metrics(url, token, arguments.pattern)
            except OSError as error:
                print(f"{time.time():.2f} fetch the metrics of {name}: {error}", file=sys.stderr)
                continue
            for metric, value in metrics:
                if last_values.get((name, metric)) != value:
                    last_values[name, metric] = value
                    writer.writerow([f"{time.time():.1f}", name, metric, value])
        sys.stdout.flush()
        time.sleep(arguments.interval - time.time() % arguments.interval)


if __name__ == "__main__":
    main()
