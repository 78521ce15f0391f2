#!/usr/bin/env python3
"""s0 starts after a crash with a bad sector in a record of the segment that it was writing, and all other keys are deleted.

Fails unless the segment's space is freed within 40 s, also as s0 reports it after another crash, and s0 alone serves the
record once the sector is readable again. Needs root, for a loop device.
With CERTKV_OMIT_TRIGGER=1, no sector is bad.
"""
import contextlib
import os

from cluster import KIB, assert_behavior, make_values, require_setup, run_scenario, wait_until
from mounted_cluster import BLOCK_BYTES, FILESYSTEM_BYTES, IS_TRIGGER_OMITTED, MountedCluster, enter_mount_namespace
from unreadable_segment import SEGMENT_NAME

VALUE_BYTES, MAX_SEGMENT_BYTES, MAX_DISK_BYTES = 50_000, 128 * KIB, 512 * KIB


def count_allocated_bytes(path):
    with contextlib.suppress(FileNotFoundError):
        return os.stat(path).st_blocks * 512
    return 0


def assert_freed(cluster, path):
    def is_freed():
        cluster.run_reconciliation()
        return count_allocated_bytes(path) <= MAX_SEGMENT_BYTES and 0 < cluster.get_mounted_node().get("disk_bytes", 0) <= MAX_DISK_BYTES

    assert_behavior(wait_until(is_freed, 40), f"{SEGMENT_NAME} occupies {count_allocated_bytes(path)} bytes, expected at most {MAX_SEGMENT_BYTES}; "
                                              f"s0 has disk_bytes={cluster.get_mounted_node().get('disk_bytes')}, expected at most {MAX_DISK_BYTES}")


def check_scenario():
    enter_mount_namespace()
    with MountedCluster() as cluster:
        values, path = make_values("key", 300, VALUE_BYTES), f"{cluster.mount_path}/{SEGMENT_NAME}"
        cluster.client.load_values(values)
        require_setup(wait_until(lambda: cluster.count_bodies().get("s0") == len(values), 60), "s0 lacks bodies after 60 s")
        cluster.kill_nodes("s0")
        with open(path, "rb") as file:
            content = file.read()
        live_key, live_value = list(values.items())[len(values) // 2]
        offset = (content.index(live_value.encode()) + VALUE_BYTES // 2) // BLOCK_BYTES * BLOCK_BYTES
        if not IS_TRIGGER_OMITTED:
            cluster.make_block_unreadable(SEGMENT_NAME, offset)
        cluster.start_nodes("s0")
        require_setup(IS_TRIGGER_OMITTED or wait_until(lambda: "unreadable blocks" in cluster.read_file("s0.stderr"), 60), "s0 logged no read error in 60 s")
        cluster.require_healthy()
        cluster.delete_keys([key for key in values if key != live_key])
        assert_freed(cluster, path)
        cluster.kill_nodes("s0")
        cluster.start_nodes("s0")
        cluster.require_healthy()
        assert_freed(cluster, path)
        summary = f"{SEGMENT_NAME} occupies {count_allocated_bytes(path)} bytes"

        cluster.kill_nodes("s0", "s1", "s2")
        if not IS_TRIGGER_OMITTED:
            for name in os.listdir(cluster.mount_path):
                if name.endswith(".segment") and name != SEGMENT_NAME:  # It holds the copy that repair has made.
                    os.remove(f"{cluster.mount_path}/{name}")
            with open(cluster.image_path, "ab") as image:
                image.write(content[offset:offset + BLOCK_BYTES])
            cluster.resize_device(FILESYSTEM_BYTES)
        cluster.start_nodes("s0")
        cluster.clear_gateway_cache()
        cluster.client.assert_readable({live_key: live_value}, "from s0 alone")
        return summary


run_scenario(check_scenario)
