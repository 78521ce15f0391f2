#!/usr/bin/env python3
"""All 5 control nodes start on a backup by mistake. Only c3 and c4 still have their newest disks, and their return halts the groups.

As the manual says, the operator restarts c0 to c2 on disks of the other history: new copies of its backup.
Fails if the index group stays halted while the status lists all five voters under one history.
With CERTKV_OMIT_TRIGGER=1, c2 has its newest disk too.
"""
import os
import re
import time

from cluster import FIRST_INDEX_GROUP, Cluster, are_all_correct, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until

INTACT_NAMES = ["c2", "c3", "c4"] if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else ["c3", "c4"]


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
        cluster.require_applied(INTACT_NAMES)
        cluster.stop_nodes(*names)
        for name in INTACT_NAMES:
            cluster.save_data_directory(name, "newest")
        restart_on_copy(cluster, names, "backup")

        restart_on_copy(cluster, INTACT_NAMES, "newest")
        require_setup(wait_until(lambda: describe_halt(cluster), 20), "the index group did not halt in 20 s")
        print("before:", describe_halt(cluster))
        for name in names:
            if name not in INTACT_NAMES:
                restart_on_copy(cluster, [name], "backup")
        read_counts, halt = cluster.client.wait_for_reads(expected, 25), describe_halt(cluster)
        summary = f"intact_nodes={INTACT_NAMES} reads={read_counts} status={halt!r}"
        lists_one_history = f"the history of {', '.join(names)} ends" in halt
        assert_behavior(are_all_correct(read_counts) or halt and not lists_one_history and not has_wrong_answer(read_counts), summary)
        if halt:
            remedy = re.search(r"declare ([\w, ]+) lost", halt)
            assert_behavior(remedy, f"expected a remedy: {summary}")
            lost_names = remedy[1].split(", ")
            cluster.kill_nodes(*lost_names)
            cluster.declare_lost(*lost_names)
            read_counts = cluster.client.wait_for_reads(expected, 25)
            summary += f"; after the remedy: reads={read_counts}"
            assert_behavior(are_all_correct(read_counts), summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
