#!/usr/bin/env python3
"""Writes of the file HISTORY of storage node s0 fail with EIO, as over a bad sector. The cluster has 4 storage nodes in 4 domains.

Fails unless `node drain s1 --wait` finishes, or the status names the disk of s0, within 90 s. Needs strace.
With CERTKV_OMIT_TRIGGER=1, strace is attached and injects nothing.
"""
import os
import shutil
import subprocess

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

TIMEOUT_SECONDS = 90
HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"


def attach_strace(cluster, name):
    injection = ["-e", "inject=pwrite64:error=EIO"] if HAS_TRIGGER else []
    with open(f"{cluster.directory}/strace.stderr", "w") as log:
        cluster.processes["strace"] = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(cluster.processes[name].pid), "-e", "trace=pwrite64",
                                                        "-P", f"{cluster.get_data_directory(name)}/HISTORY", *injection], stderr=log)
    require_setup(wait_until(lambda: "attached" in cluster.read_file("strace.stderr"), 30), "strace did not attach in 30 s")


def get_node(cluster, name):
    return next((node for node in cluster.get_status().get("nodes", []) if node["name"] == name), {})


def check_scenario():
    require_setup(shutil.which("strace"), "expected strace in PATH")
    with Cluster(storage_count=4) as cluster:
        cluster.client.load_values(make_values("key", 500))
        attach_strace(cluster, "s0")
        cluster.run_command("node", "drain", "s1")

        def is_drained_or_reported():
            cluster.client.put_key("probe", os.urandom(300))
            faulty = get_node(cluster, "s0")
            return get_node(cluster, "s1").get("placement_group_count") == 0 or faulty.get("is_disk_failed") or faulty.get("problems")

        has_ended = wait_until(is_drained_or_reported, TIMEOUT_SECONDS)
        fields = {name: get_node(cluster, "s0").get(name) for name in ("state", "is_disk_failed", "problems")}
        summary = f"s0={fields} health={cluster.get_status().get('health')}"
        assert_behavior(has_ended, f"the drain of s1 has not finished after {TIMEOUT_SECONDS} s; {summary}; last log line of s0: {cluster.get_last_log_line('s0')}")
        return summary


run_scenario(check_scenario)
