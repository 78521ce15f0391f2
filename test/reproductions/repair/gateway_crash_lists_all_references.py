#!/usr/bin/env python3
"""A gateway is killed while the third write of an acknowledged put waits for a paused node, and is started again.

Fails if the value lacks a copy once the cluster is healthy, or if index groups scan the references of the older keys.
CERTKV_KEY_COUNT sets their number.
"""
import glob
import os
import re
import signal
import time

from cluster import MIB, Cluster, assert_behavior, run_scenario, wait_until

KEY_COUNT = int(os.environ.get("CERTKV_KEY_COUNT", "20000"))
BULK_KEY_COUNT = 5000


def count_scanned_references(cluster):
    texts = [cluster.admin.send_request("GET", f"/metrics?node={name}").body.decode() for name in cluster.control_names]
    return sum(float(value) for text in texts for value in re.findall(r"^certkv_index_scanned_references_total (\S+)", text, re.MULTILINE))


def crash_gateway(cluster, size):
    """Returns the number of scanned references, and the seconds from the gateway's start until the cluster was healthy."""
    cluster.require_healthy()
    scanned_count = count_scanned_references(cluster)
    cluster.signal_node("s2", signal.SIGSTOP)
    cluster.client.load_value(f"key-{size}", os.urandom(size))
    cluster.kill_nodes("g0")
    cluster.signal_node("s2", signal.SIGCONT)
    started_at = time.monotonic()
    cluster.start_nodes("g0")
    assert_behavior(wait_until(lambda: cluster.run_command("status", "--wait", "60s", check=False), 120), "status --wait failed for 120 s")
    seconds = time.monotonic() - started_at
    holders = [name for name in cluster.storage_names if glob.glob(f"{cluster.get_data_directory(name)}/*-{size}.body")]
    assert_behavior(len(holders) == 3, f"the cluster is healthy, but only {holders} have the value")
    return count_scanned_references(cluster) - scanned_count, seconds


def check_scenario():
    with Cluster() as cluster:
        for start in range(0, KEY_COUNT, BULK_KEY_COUNT):
            cluster.client.load_values({f"old-{index}": f"value-{index}" for index in range(start, start + BULK_KEY_COUNT)})
        results = []
        for attempt in range(3):  # An audit, or the return of s2 on a slow machine, may also scan.
            time.sleep(15)  # The next fence settles the earlier puts.
            results.append(crash_gateway(cluster, 16 * MIB + attempt))
            if results[-1][0] == 0:
                break
        summary = f"{KEY_COUNT} keys; " + "; ".join(f"{count:.0f} references scanned, healthy after {seconds:.1f} s" for count, seconds in results)
        assert_behavior(results[-1][0] == 0, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
