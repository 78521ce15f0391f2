#!/usr/bin/env python3
"""s0 starts with a bad sector at the end of its first segment's footer. Another program fills its ext4 filesystem, and most keys are deleted.

Fails unless s0 compacts its second, intact segment within 60 s. Needs root, for a loop device.
With CERTKV_OMIT_TRIGGER=1, no sector is bad.
"""
import os

from cluster import assert_behavior, make_values, require_setup, run_scenario, wait_until
from full_filesystem import fill_filesystem
from mounted_cluster import IS_TRIGGER_OMITTED, MountedCluster, enter_mount_namespace

DAMAGED_NAME, INTACT_NAME = "0000000001.segment", "0000000002.segment"


def check_scenario():
    enter_mount_namespace()
    with MountedCluster() as cluster:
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
