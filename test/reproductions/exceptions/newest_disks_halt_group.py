#!/usr/bin/env python3
"""All 5 control nodes start on a backup by mistake. The operator restarts them on their newest disks, one domain at a time.

Fails unless every key is readable once all nodes run on their newest disks.
With CERTKV_OMIT_TRIGGER=1, all nodes are stopped before the first one starts on its newest disk.
"""
import os
import time

from cluster import Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def get_health(cluster):
    response = cluster.admin.send_request("GET", "/v1/admin/status")
    return response.parse_json()["health"] if response.status == 200 else {}


def check_scenario():
    with Cluster(control_count=5) as cluster:
        names = cluster.control_names
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*names)
        cluster.require_healthy()
        expected = make_values("key", 50)
        for key, value in expected.items():
            cluster.client.load_value(key, value)

        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "newest")
            cluster.restore_data_directory(name, "backup")
        cluster.start_nodes(*names)
        require_setup(wait_until(lambda: "on their newest disks" in str(get_health(cluster)), 30), "the status reported no rollback in 30 s")
        time.sleep(3)

        if IS_TRIGGER_OMITTED:
            cluster.stop_nodes(*names)
        for name in names:
            cluster.stop_nodes(name)
            cluster.restore_data_directory(name, "newest")
            cluster.start_nodes(name)
            time.sleep(3)
        read_counts = cluster.client.wait_for_reads(expected, 30)
        summary = f"all voters run on their newest disks: reads={read_counts} health={str(get_health(cluster))[:300]}"
        assert_behavior(are_all_correct(read_counts), summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
