#!/usr/bin/env python3
"""Prints the CPU time per request of two gateways that take the same load at once.

Usage: compare-gateways.py CLUSTER_DIRECTORY BENCH_COMMAND...
The cluster has two gateways, each started with `cluster start-node` of its own binary. The command runs
`certkv bench` on preloaded keys for at least 14 s.
"""
import json
import re
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

SLICE_COUNT, SLICE_SECONDS = 3, 3


def read_totals(cluster: dict, index: int) -> tuple[float, float]:
    """Returns a gateway's CPU seconds and request count."""
    pid = next(node["pid"] for node in cluster["nodes"] if node["name"] == f"gateway-{index}")
    request = urllib.request.Request(cluster["gateways"][index] + "/metrics", headers={"Authorization": "Bearer " + cluster["admin_token"]})
    counts = re.findall(r"^certkv_gateway_request_seconds_count\S* (\S+)", urllib.request.urlopen(request).read().decode(), re.M)
    return time.clock_gettime((~pid << 3) | 2), sum(map(float, counts))  # the id of clock_getcpuclockid


def main() -> None:
    cluster = json.loads(Path(sys.argv[1], "cluster.json").read_text())
    first_count = read_totals(cluster, 0)[1]
    bench = subprocess.Popen(sys.argv[2:], stdout=subprocess.DEVNULL)
    while read_totals(cluster, 0)[1] < first_count + 1000 and bench.poll() is None:
        time.sleep(0.3)
    time.sleep(SLICE_SECONDS)
    for _ in range(SLICE_COUNT):
        starts = [read_totals(cluster, index) for index in (0, 1)]
        time.sleep(SLICE_SECONDS)
        ends = [read_totals(cluster, index) for index in (0, 1)]
        first, second = [(end[0] - start[0]) * 1e6 / (end[1] - start[1]) for start, end in zip(starts, ends, strict=True)]
        print(f"{first:.1f} us, {second:.1f} us, ratio {second / first:.2f}", flush=True)
    sys.exit(bench.wait())


if __name__ == "__main__":
    main()
