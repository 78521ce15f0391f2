#!/usr/bin/env python3
"""Each fdatasync of the control nodes takes 550 ms, and storage node s0 loses its segment files.

Fails if `certkv status --wait 50s` then fails. With CERTKV_OMIT_TRIGGER=1, an fdatasync takes 30 ms.
CERTKV_SYNC_MILLISECONDS selects another delay.
"""
import contextlib
import glob
import os
import shutil
import subprocess
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario

SYNC_MILLISECONDS = 30 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else int(os.environ.get("CERTKV_SYNC_MILLISECONDS", 550))


def delay_syncs(cluster, stack):
    for name in cluster.control_names:
        tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, "-e", "trace=fdatasync", "-e",
                                   f"inject=fdatasync:delay_exit={SYNC_MILLISECONDS * 1000}", "-p", str(cluster.processes[name].pid)])
        stack.callback(tracer.kill)
        time.sleep(0.5)
        require_setup(tracer.poll() is None, f"strace could not attach to node={name}")


def check_scenario():
    require_setup(shutil.which("strace"), "expected strace in PATH")
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        cluster.client.load_values(make_values("key", 100, size=50_000))
        cluster.run_command("settings", "--repair-rate", "1MiB")  # The restore outlasts one heartbeat.
        cluster.restart_nodes("s0")  # This seals the segment.
        delay_syncs(cluster, stack)
        require_setup(cluster.run_command("status", "--wait", "30s", check=False), "the cluster is not healthy before the loss")
        for path in glob.glob(f"{cluster.get_data_directory('s0')}/*.segment"):
            os.remove(path)
        time.sleep(4)
        start = time.monotonic()
        has_succeeded = cluster.run_command("status", "--wait", "50s", check=False)
        status = next(filter(None, (cluster.get_status() for _ in range(10))), {})
        report_ages = {node["name"]: node.get("report_age") for node in status.get("nodes", [])}
        summary = (f"sync_ms={SYNC_MILLISECONDS} status --wait: {has_succeeded=} after {time.monotonic() - start:.0f} s; health={status.get('health')} "
                   f"{report_ages=} bodies={cluster.count_bodies()} put_status={cluster.client.put_key('check', 'value').status}")
        assert_behavior(has_succeeded, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
