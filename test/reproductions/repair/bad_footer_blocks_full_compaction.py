#!/usr/bin/env python3
"""s0 starts with a bad sector at the end of its first segment's footer. Another program fills its ext4 filesystem, and most keys are deleted.

Fails unless s0 compacts its second, intact segment within 60 s (G32). Needs root, for a loop device.
With CERTKV_OMIT_TRIGGER=1, no sector is bad.
"""
import os
import subprocess

from cluster import assert_behavior, make_values, require_setup, run_scenario, wait_until
from full_filesystem import fill_filesystem
from mounted_cluster import BLOCK_BYTES, FILESYSTEM_BYTES, IS_TRIGGER_OMITTED, MountedCluster, enter_mount_namespace, run_tool

DAMAGED_NAME, INTACT_NAME = "0000000001.segment", "0000000002.segment"


class CheckedCluster(MountedCluster):
    def make_block_unreadable(self, file_name, offset):
        """Also corrects the free block counts. Otherwise ext4 marks the last block group corrupt, and reuses none of its blocks."""
        last_block = FILESYSTEM_BYTES // BLOCK_BYTES - 1
        run_tool("umount", self.mount_path)
        run_tool("debugfs", "-w", "-R", f"bmap {file_name} {offset // BLOCK_BYTES} {last_block}", self.image_path)
        result = subprocess.run(["e2fsck", "-f", "-y", self.image_path], capture_output=True, text=True)
        require_setup(result.returncode <= 1, f"e2fsck failed: {result.stdout}")
        run_tool("mount", "-o", "loop", self.image_path, self.mount_path)
        os.truncate(self.image_path, last_block * BLOCK_BYTES)
        run_tool("losetup", "--set-capacity", run_tool("findmnt", "--noheadings", "--output", "SOURCE", self.mount_path))


def check_scenario():
    enter_mount_namespace()
    with CheckedCluster() as cluster:
        batches = [make_values(prefix, 300, 50_000) for prefix in ("first", "second")]
        for index, values in enumerate(batches):
            cluster.client.load_values(values)
            require_setup(wait_until(lambda: cluster.count_bodies().get("s0") == 300 * (index + 1), 60), "s0 lacks bodies after 60 s")
            cluster.stop_nodes("s0")
            if index == 1 and not IS_TRIGGER_OMITTED:
                cluster.make_block_unreadable(DAMAGED_NAME, os.path.getsize(f"{cluster.mount_path}/{DAMAGED_NAME}") - 1)
            cluster.start_nodes("s0")
            cluster.require_healthy()
        require_setup(IS_TRIGGER_OMITTED or wait_until(lambda: "unreadable blocks" in cluster.read_file("s0.stderr"), 60), "s0 logged no read error in 60 s")
        require_setup(os.path.exists(f"{cluster.mount_path}/{INTACT_NAME}"), f"s0 has no {INTACT_NAME}")
        fill_filesystem(cluster.mount_path, free_bytes=0)
        live = dict(list(batches[0].items())[::10] + list(batches[1].items())[::3])  # The first segment is the sparser one.
        cluster.delete_keys([key for values in batches for key in values if key not in live])

        def is_compacted():
            cluster.run_reconciliation()
            return not os.path.exists(f"{cluster.mount_path}/{INTACT_NAME}")

        is_freed = wait_until(is_compacted, 60)
        node = cluster.get_mounted_node()
        errors = [line for line in cluster.read_file("s0.stderr").splitlines() if "compact" in line and "error" in line]
        summary = f"s0 has body_bytes={node.get('body_bytes')} and disk_bytes={node.get('disk_bytes')}; last error: {errors[-1:]}"
        assert_behavior(is_freed, f"{INTACT_NAME} remains: {summary}")
        cluster.kill_nodes("s1", "s2")
        cluster.clear_gateway_cache()
        cluster.client.assert_readable(live, "from s0 alone")
        return summary


run_scenario(check_scenario)
