#!/usr/bin/env python3
"""The ext4 filesystem of storage node s0 shuts down, so that every read and write fails. The workload only deletes keys.

Fails if `status --wait` still succeeds after 60 s, twice the documented time for write errors. Needs root, for a loop device.
With CERTKV_OMIT_TRIGGER=1, the workload puts keys instead.
"""
import contextlib
import fcntl
import os
import struct
import subprocess
import sys
import tempfile

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

NAMESPACE_FLAG = "--in-namespace"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
TIMEOUT_SECONDS = 60


class MountedCluster(Cluster):
    def __init__(self, mount_path):
        super().__init__()
        self.mount_path = mount_path

    def get_data_directory(self, name):
        return f"{self.mount_path}/s0" if name == "s0" else super().get_data_directory(name)


def shut_down_filesystem(mount_path):
    require_setup(os.path.ismount(mount_path) and os.major(os.stat(mount_path).st_dev) == 7, f"{mount_path=} is not the mount point of a loop device")
    descriptor = os.open(mount_path, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def check_cluster(cluster):
    values = make_values("key", 1000)
    cluster.client.load_values(values)
    cluster.require_healthy()
    shut_down_filesystem(cluster.mount_path)

    def is_reported():
        key, _ = values.popitem()
        if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
            cluster.client.put_key(key, os.urandom(300))
        else:
            cluster.client.send_key_request("DELETE", key)
        return not cluster.is_running("s0") or any(node.get("is_disk_failed") for node in cluster.get_status().get("nodes", []))

    if not wait_until(is_reported, TIMEOUT_SECONDS):
        assert_behavior(not cluster.run_command("status", "--wait", "10s", check=False),
                        f"`status --wait` succeeds {TIMEOUT_SECONDS} s after the disk of s0 failed; s0 logs {cluster.get_last_log_line('s0')}")
    return f"health={cluster.get_status().get('health')}"


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        require_setup(os.geteuid() == 0, "expected root, for a loop device in a private mount namespace")
        os.execvp("unshare", ["unshare", "--mount", sys.executable, os.path.abspath(__file__), NAMESPACE_FLAG])
    with tempfile.TemporaryDirectory(prefix="certkv-filesystem-") as directory, contextlib.ExitStack() as stack:
        image_path, mount_path = f"{directory}/image", f"{directory}/mount"
        os.mkdir(mount_path)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", image_path, "600M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
        stack.callback(subprocess.run, ["umount", mount_path], check=True)
        return check_cluster(stack.enter_context(MountedCluster(mount_path)))


if __name__ == "__main__":
    run_scenario(check_scenario)
