"""The scenario of a storage node that starts with a bad sector in a segment, whose values are then deleted."""
import os

from cluster import MIB, assert_behavior, make_values, require_setup, wait_until
from mounted_cluster import IS_TRIGGER_OMITTED, MountedCluster, enter_mount_namespace

SEGMENT_NAME = "0000000001.segment"


def check_bad_sector(signal_number, get_offset):
    """Stops s0 with signal_number, and makes the block at get_offset(file size) unreadable."""
    enter_mount_namespace()
    with MountedCluster() as cluster:
        values = make_values("key", 300, 50_000)
        cluster.client.load_values(values)
        require_setup(wait_until(lambda: cluster.count_bodies().get("s0") == len(values), 60), "s0 lacks bodies after 60 s")
        cluster.stop_nodes("s0", signal_number=signal_number)
        if not IS_TRIGGER_OMITTED:
            cluster.make_block_unreadable(SEGMENT_NAME, get_offset(os.path.getsize(f"{cluster.mount_path}/{SEGMENT_NAME}")))
        cluster.start_nodes("s0")
        require_setup(IS_TRIGGER_OMITTED or wait_until(lambda: "unreadable blocks" in cluster.read_file("s0.stderr"), 60), "s0 logged no read error in 60 s")
        cluster.require_healthy()
        cluster.delete_keys(list(values))

        def is_compacted():
            cluster.run_reconciliation()
            return not os.path.exists(f"{cluster.mount_path}/{SEGMENT_NAME}")

        is_freed = wait_until(is_compacted, 40)
        node = cluster.get_mounted_node()
        assert_behavior(is_freed, f"s0 has body_bytes={node.get('body_bytes')} and disk_bytes={node.get('disk_bytes')}, expected at most {5 * MIB}")
        return f"{SEGMENT_NAME} was removed"
