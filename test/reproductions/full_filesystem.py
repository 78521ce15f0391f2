"""The scenario of a storage node with one segment of small values, whose filesystem another program fills."""
import contextlib
import os

from cluster import MIB, assert_behavior, make_values, require_setup, wait_until
from mounted_cluster import BLOCK_BYTES, IS_TRIGGER_OMITTED, MountedCluster, enter_mount_namespace


def fill_filesystem(directory, free_bytes):
    with open(f"{directory}/filler", "wb") as file:
        offset = 0
        for length in (16 * MIB, MIB, BLOCK_BYTES):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), offset, length)
                    offset += length
        file.truncate(offset - free_bytes)
        os.fsync(file.fileno())


def check_full_filesystem(free_bytes, cluster_class=MountedCluster):
    enter_mount_namespace()
    with cluster_class() as cluster:
        values = {}
        for index in range(10):
            batch = make_values(f"key{index}", 5000)
            cluster.client.load_values(batch)
            values |= batch
        cluster.client.load_value("last", os.urandom(MIB))  # It overwrites the zeros that end the segment.
        require_setup(wait_until(lambda: cluster.count_bodies().get("s0") == len(values) + 1, 60), "s0 lacks bodies after 60 s")
        if not IS_TRIGGER_OMITTED:
            fill_filesystem(cluster.mount_path, free_bytes)
        cluster.delete_keys([key for index, key in enumerate(values) if index % 5 < 3])
        live = {key: values[key] for index, key in enumerate(values) if index % 5 >= 3}
        max_disk_bytes = (len(live) * 300 + MIB) * 5 // 4 + 5 * MIB

        def is_compacted():
            cluster.run_reconciliation()
            return 0 < cluster.get_mounted_node().get("disk_bytes", 0) <= max_disk_bytes

        is_freed = wait_until(is_compacted, 60)
        summary = f"disk_bytes={cluster.get_mounted_node().get('disk_bytes')}, expected at most {max_disk_bytes}"
        assert_behavior(is_freed, f"{summary}; last log line of s0: {cluster.get_last_log_line('s0')}")
        cluster.kill_nodes("s0", "s1", "s2")
        cluster.start_nodes("s0")
        cluster.clear_gateway_cache()
        cluster.client.assert_readable(dict(list(live.items())[::10]), "from s0 alone")
        return summary
