#!/usr/bin/env python3
"""s0 starts without a COMMITS file, as at the upgrade from 77eb4b2, while another program has filled its XFS filesystem.

Fails unless the cluster is healthy within 45 s after the space is freed, without a restart. Needs root and mkfs.xfs.
With CERTKV_OMIT_TRIGGER=1, the filesystem is not filled.
"""
import os

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until
from full_filesystem import fill_filesystem
from mounted_cluster import IS_TRIGGER_OMITTED, MountedCluster, enter_mount_namespace, run_tool


class XfsCluster(MountedCluster):
    def create_cluster(self):
        self.image_path, self.mount_path = f"{self.directory}/image", self.get_data_directory("s0")
        os.makedirs(self.mount_path)
        run_tool("truncate", "-s", "320M", self.image_path)
        run_tool("mkfs.xfs", "-q", self.image_path)
        run_tool("mount", "-o", "loop", self.image_path, self.mount_path)
        Cluster.create_cluster(self)


def check_scenario():
    enter_mount_namespace()
    with XfsCluster() as cluster:
        cluster.client.load_values(make_values("key", 100))
        cluster.stop_nodes("s0")
        os.remove(f"{cluster.mount_path}/COMMITS")
        if not IS_TRIGGER_OMITTED:
            fill_filesystem(cluster.mount_path, free_bytes=0)
        cluster.start_nodes("s0")
        require_setup(wait_until(lambda: cluster.read_file("s0.stderr").count("storage node is serving") == 2, 60), "s0 is not serving after 60 s")
        if not IS_TRIGGER_OMITTED:
            os.remove(f"{cluster.mount_path}/filler")
        is_healthy = cluster.wait_until_healthy(45)
        assert_behavior(is_healthy, f"45 s after the space was freed, health={cluster.get_status().get('health')}")
        return "the cluster is healthy"


run_scenario(check_scenario)
