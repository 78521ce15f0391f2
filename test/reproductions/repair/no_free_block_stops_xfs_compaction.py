#!/usr/bin/env python3
"""no_free_block_stops_compaction on XFS, which also creates no file when it is full. Needs root, for a loop device, and mkfs.xfs.

With CERTKV_OMIT_TRIGGER=1, the filesystem is not filled.
"""
from cluster import run_scenario
from full_filesystem import check_full_filesystem
from mounted_cluster import MountedCluster, run_tool


class XfsCluster(MountedCluster):
    def create_filesystem(self):
        run_tool("truncate", "--size", "400M", self.image_path)
        run_tool("mkfs.xfs", "-q", self.image_path)


run_scenario(lambda: check_full_filesystem(free_bytes=0, cluster_class=XfsCluster))
