#!/usr/bin/env python3
"""Six storage nodes have their directories on one XFS filesystem, as with `make up`. Puts fill it, and 40% of the keys are deleted.

Fails unless `certkv reconcile` frees their space within 90 s, so that puts succeed again. Needs root, for a loop device, and mkfs.xfs.
With CERTKV_OMIT_TRIGGER=1, the filesystem is ext4.
"""
import collections
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile

from cluster import MIB, Cluster, assert_behavior, map_parallel, require_setup, run_scenario, wait_until

NAMESPACE_FLAG = "--in-namespace"
NODE_COUNT, NODE_MIB, RESERVE_MIB = 6, 200, 128
XFS_LOG_MIB = 64
VALUE_BYTES = 100_000
IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


@contextlib.contextmanager
def mount_filesystem(size_mib):
    with tempfile.TemporaryDirectory(prefix="certkv-filesystem-") as directory:
        image_path, mount_path = f"{directory}/image", f"{directory}/mount"
        os.mkdir(mount_path)
        if IS_TRIGGER_OMITTED:
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-N", "1024", "-J", "size=4", image_path, f"{size_mib}M"], check=True, capture_output=True)
        else:
            require_setup(shutil.which("mkfs.xfs"), "expected mkfs.xfs in PATH")
            subprocess.run(["truncate", "--size", f"{size_mib + XFS_LOG_MIB}M", image_path], check=True)
            subprocess.run(["mkfs.xfs", "-q", image_path], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
        try:
            yield mount_path
        finally:
            subprocess.run(["umount", mount_path], check=True)


class MountedCluster(Cluster):
    def __init__(self, mount_paths):
        super().__init__(storage_count=NODE_COUNT)
        self.mount_paths = mount_paths

    def get_data_directory(self, name):
        if name[0] != "s":
            return super().get_data_directory(name)
        return f"{self.mount_paths[int(name[1:]) % len(self.mount_paths)]}/{name}"


def make_value(key):
    return key.ljust(VALUE_BYTES, ".")


def fill_cluster(cluster):
    keys = []
    for start in range(0, 100_000, 50):
        acknowledged = cluster.client.put_values({key: make_value(key) for key in (f"key-{index:06d}" for index in range(start, start + 50))})
        keys += acknowledged
        if len(acknowledged) < 25:
            return keys
    require_setup(False, "the cluster did not become full")


def get_disk_mib(cluster):
    return sum(node["disk_bytes"] for node in cluster.get_status().get("nodes", []) if node["role"] == "storage") // MIB


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        require_setup(os.geteuid() == 0, "expected root, for a loop device in a private mount namespace")
        os.execvp("unshare", ["unshare", "--mount", sys.executable, os.path.abspath(__file__), NAMESPACE_FLAG])
    sizes_mib = [NODE_COUNT * NODE_MIB + RESERVE_MIB]
    with contextlib.ExitStack() as stack:
        mount_paths = [stack.enter_context(mount_filesystem(size_mib)) for size_mib in sizes_mib]
        cluster = stack.enter_context(MountedCluster(mount_paths))
        keys = fill_cluster(cluster)
        print(f"full with key_count={len(keys)} disk_mib={get_disk_mib(cluster)} free_mib={[shutil.disk_usage(path).free // MIB for path in mount_paths]}")
        deleted_keys = [key for index, key in enumerate(keys) if index % 5 < 2]
        statuses = collections.Counter(map_parallel(lambda key: cluster.client.send_key_request("DELETE", key).status, deleted_keys))
        require_setup(set(statuses) <= {200, 204}, f"deletes have {statuses=}")
        live_mib = 3 * (len(keys) - len(deleted_keys)) * VALUE_BYTES // MIB
        max_disk_mib = live_mib * 5 // 4 + 16 * NODE_COUNT

        def has_recovered():
            cluster.run_reconciliation()
            return 0 < get_disk_mib(cluster) <= max_disk_mib and cluster.client.put_key("probe", make_value("probe")).status == 200

        is_recovered = wait_until(has_recovered, 90)
        response = cluster.client.put_key("probe", make_value("probe"))
        summary = (f"{live_mib=} disk_mib={get_disk_mib(cluster)}, expected at most {max_disk_mib}; "
                   f"free_mib={[shutil.disk_usage(path).free // MIB for path in mount_paths]}; put status={response.status} body={response.body[:60]}")
        if not is_recovered:
            cluster.restart_nodes(*cluster.storage_names)
            summary += f"; recovered after a restart of all storage nodes={wait_until(has_recovered, 30)}; last log line of s0: {cluster.get_last_log_line('s0')}"
        assert_behavior(is_recovered, summary)
        cluster.client.assert_readable({key: make_value(key) for key in set(keys) - set(deleted_keys)}, "after the compaction")
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
