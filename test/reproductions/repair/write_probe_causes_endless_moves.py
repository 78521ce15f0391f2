#!/usr/bin/env python3
"""The filesystem of s0 runs out of inodes while s0 has an active segment, which then fills. 5 storage nodes in 5 domains.

Fails if placement groups still move onto s0 in the 30 s that start 15 s after the last put. Needs root, for a loop device.
With CERTKV_OMIT_TRIGGER=1, another program also takes the inode that sealing the segment frees.
"""
import contextlib
import os
import subprocess
import sys
import tempfile
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario

NAMESPACE_FLAG = "--in-namespace"
IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


class MountedCluster(Cluster):
    def __init__(self, mount_path):
        super().__init__(storage_count=5)
        self.mount_path = mount_path

    def get_data_directory(self, name):
        return f"{self.mount_path}/s0" if name == "s0" else super().get_data_directory(name)

    def start_nodes(self, *names):
        for name in names:
            super().start_nodes(name, flags=("--capacity", "1GiB") if name[0] == "s" else ())


def exhaust_inodes(directory):
    with contextlib.suppress(OSError):
        while True:
            os.close(tempfile.mkstemp(dir=directory)[0])


def check_cluster(cluster):
    cluster.client.load_values(make_values("small", 100))
    cluster.require_healthy()
    exhaust_inodes(cluster.mount_path)
    for index in range(160):
        cluster.client.load_value(f"key-{index}", os.urandom(1_000_000))
    for _ in range(15):
        if IS_TRIGGER_OMITTED:
            exhaust_inodes(cluster.mount_path)
        time.sleep(1)
    samples, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline:
        if status := cluster.get_status():
            (node,) = [node for node in status["nodes"] if node["name"] == "s0"]
            samples.append({**node, **status["placement_groups"]})
        time.sleep(0.2)
    pairs = list(zip(samples, samples[1:]))
    move_count = sum(max(after["placement_group_count"] - before["placement_group_count"], 0) for before, after in pairs)
    change_count = sum(before["is_full"] != after["is_full"] for before, after in pairs)
    summary = (f"in 30 s without a put, at least {move_count} groups moved onto s0, its is_full changed {change_count} times, "
               f"and {sum(sample['degraded'] > 0 for sample in samples)} of {len(samples)} statuses had degraded groups")
    assert_behavior(move_count == 0 and samples[-1]["degraded"] == 0, summary)
    return summary


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        require_setup(os.geteuid() == 0, "expected root, for a loop device in a private mount namespace")
        os.execvp("unshare", ["unshare", "--mount", sys.executable, os.path.abspath(__file__), NAMESPACE_FLAG])
    with tempfile.TemporaryDirectory(prefix="certkv-filesystem-") as directory, contextlib.ExitStack() as stack:
        image_path, mount_path = f"{directory}/image", f"{directory}/mount"
        os.mkdir(mount_path)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-N", "1024", image_path, "1200M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
        stack.callback(subprocess.run, ["umount", mount_path], check=True)
        return check_cluster(stack.enter_context(MountedCluster(mount_path)))


if __name__ == "__main__":
    run_scenario(check_scenario)
