#!/usr/bin/env python3
"""The filesystem of control node c2 has no free inode, and c0 restarts after `status --wait` has succeeded.

Fails unless c0 rejoins, or the status reports a problem of c2, within 60 s. Runs in new network and mount namespaces.
With CERTKV_OMIT_TRIGGER=1, the filesystem keeps its free inodes.
"""
import contextlib
import itertools
import os
import subprocess
import sys

from cluster import Cluster, assert_behavior, enable_private_loopback, get_unshare_command, make_values, run_scenario, wait_until

FULL_NODE = "c2"
TIMEOUT_SECONDS = 60


class SmallDiskCluster(Cluster):
    def create_cluster(self):
        os.makedirs(self.get_data_directory(FULL_NODE))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m,nr_inodes=1024", "tmpfs", self.get_data_directory(FULL_NODE)], check=True)
        super().create_cluster()

    def __exit__(self, *_):
        subprocess.run(["umount", "--lazy", self.get_data_directory(FULL_NODE)])
        super().__exit__()


def exhaust_inodes(directory):
    with contextlib.suppress(OSError):
        for index in itertools.count():
            open(f"{directory}/other-program-{index}", "w").close()


def is_full_node_reported(cluster):
    return any(node["name"] == FULL_NODE and node.get("problems") for node in cluster.get_status().get("nodes", []))


def check_scenario():
    if "--in-namespace" not in sys.argv:
        command = [*get_unshare_command(), "--mount", "--propagation", "private", sys.executable, __file__, "--in-namespace"]
        os.execvp(command[0], command)
    enable_private_loopback()
    with SmallDiskCluster() as cluster:
        cluster.client.load_values(make_values("key", 200))
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            exhaust_inodes(cluster.get_data_directory(FULL_NODE))
        if cluster.run_command("status", "--wait", "10s", check=False):
            cluster.restart_nodes("c0")
        has_ended = wait_until(lambda: is_full_node_reported(cluster) or cluster.is_healthy(), TIMEOUT_SECONDS)
        summary = f"health={cluster.get_status().get('health')}"
        assert_behavior(has_ended, f"c0 has not rejoined after {TIMEOUT_SECONDS} s, and the status has no problem of {FULL_NODE}; {summary}; c0 logs {cluster.get_last_log_line('c0')}")
        return summary


run_scenario(check_scenario)
