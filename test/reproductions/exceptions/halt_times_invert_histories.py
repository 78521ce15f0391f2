#!/usr/bin/env python3
"""All 5 control nodes start on a backup by mistake. Four return to their newest disks and serve. c0 starts later on the restored one.

To keep the puts from before the rollback, the operator follows the manual, and keeps the history of the nodes on their newest disks.
Fails if those puts are then unreadable. That history ends last here.
"""
import re
import time

from cluster import FIRST_INDEX_GROUP, Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

INTACT_NAMES = ["c1", "c2", "c3", "c4"]
HISTORY_PATTERN = r"the history of ([\w, ]+) ends at index \d+ at ([\w:-]+)"


def describe_halt(cluster):
    status = cluster.admin.send_request("GET", "/v1/admin/status").body.decode()
    match = re.search(rf"group {FIRST_INDEX_GROUP} has halted[^(;]*\([^)]*\)", status)
    return match[0] if match else ""


def restart_on_copy(cluster, names, label):
    cluster.stop_nodes(*names)
    for name in names:
        cluster.restore_data_directory(name, label)
    for name in names:
        cluster.start_nodes(name)
        time.sleep(2)


def check_scenario():
    with Cluster(control_count=5) as cluster:
        names, expected = cluster.control_names, make_values("key", 50)
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*names)
        cluster.require_healthy()
        for key, value in expected.items():
            cluster.client.load_value(key, value)
        cluster.stop_nodes(*names)
        for name in INTACT_NAMES:
            cluster.save_data_directory(name, "newest")
        restart_on_copy(cluster, names, "backup")

        cluster.stop_nodes(*names)
        restart_on_copy(cluster, INTACT_NAMES, "newest")
        require_setup(are_all_correct(cluster.client.wait_for_reads(expected, 20)), "the newest disks do not serve")
        cluster.start_nodes("c0")
        require_setup(wait_until(lambda: len(re.findall(HISTORY_PATTERN, describe_halt(cluster))) == 2, 20), "the index group did not halt in 20 s")
        halt = describe_halt(cluster)
        print(halt)
        histories = [members.split(", ") for members, _ in re.findall(HISTORY_PATTERN, halt)]
        intact_histories = [members for members in histories if set(members) & set(INTACT_NAMES)]
        assert_behavior(len(intact_histories) == 1, f"expected {INTACT_NAMES} in one history of status={halt!r}")
        lost_names = [name for name in names if name not in intact_histories[0]]
        cluster.kill_nodes(*lost_names)
        cluster.declare_lost(*lost_names)
        read_counts = cluster.client.wait_for_reads(expected, 20)
        summary = f"status={halt!r} {lost_names=} reads={read_counts} health={cluster.get_status().get('health')}"
        assert_behavior(are_all_correct(read_counts), summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
