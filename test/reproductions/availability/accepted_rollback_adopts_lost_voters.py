#!/usr/bin/env python3
"""Control node c5 replaces c0 after a backup of c0 to c4. These are restored, and the operator accepts the rollback with all nodes running.

Fails unless the keys of the backup become readable, and the cluster healthy.
With CERTKV_VARIANT=added_group, an index group is also added after the backup, and c5 is finally declared lost.
With CERTKV_OMIT_TRIGGER=1, c5 starts on an empty directory.
"""
import os
import time

from cluster import Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
HAS_ADDED_GROUP = os.environ.get("CERTKV_VARIANT") == "added_group"
ADDED_NAME = "c5"


def has_node(cluster, name):
    return any(node["name"] == name for node in cluster.get_status().get("nodes", []))


def check_scenario():
    with Cluster(control_count=5) as cluster:
        names, expected = cluster.control_names, make_values("key", 100)
        cluster.client.load_values(expected)
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*names)
        cluster.require_healthy()
        cluster.issue_credentials(ADDED_NAME, "d0")
        cluster.start_nodes(ADDED_NAME)
        require_setup(wait_until(lambda: has_node(cluster, ADDED_NAME), 30), f"node={ADDED_NAME} did not register in 30 s")
        cluster.run_command("node", "drain", "c0", "--wait")
        if HAS_ADDED_GROUP:
            cluster.run_command("group", "add")
            time.sleep(5)

        cluster.stop_nodes(*names, ADDED_NAME)
        for name in names:
            cluster.restore_data_directory(name, "backup")
        if IS_TRIGGER_OMITTED:
            cluster.remove_data_directory(ADDED_NAME)
        cluster.start_nodes(*names)
        require_setup(wait_until(lambda: "accept-rollback" in str(cluster.get_status().get("health")), 30), "the status reported no rollback in 30 s")
        time.sleep(4)
        cluster.start_nodes(ADDED_NAME)
        require_setup(wait_until(lambda: has_node(cluster, ADDED_NAME), 30), f"node={ADDED_NAME} did not register again in 30 s")
        time.sleep(3)
        cluster.run_command("group", "accept-rollback", "--yes")
        read_counts = cluster.client.wait_for_reads(expected, 30)
        require_setup(all(map(cluster.is_running, cluster.processes)), "a node has exited")
        if HAS_ADDED_GROUP and not are_all_correct(read_counts):
            cluster.stop_nodes(ADDED_NAME)
            cluster.declare_lost(ADDED_NAME)
            read_counts = cluster.client.wait_for_reads(expected, 20)
        is_healthy = cluster.wait_until_healthy(60)
        summary = f"after accept-rollback: reads={read_counts} health={cluster.get_status().get('health')}"
        assert_behavior(are_all_correct(read_counts) and is_healthy, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
