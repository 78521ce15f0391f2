#!/usr/bin/env python3
"""A halted group of 5 voters is resolved by declaring the witness c4 lost. The survivor c3 is down meanwhile, and starts afterwards.

Fails unless the keys that both histories contain are readable once every survivor runs.
With CERTKV_OMIT_TRIGGER=1, c3 runs throughout.
"""
import os
import signal
import time

from cluster import Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
ROLLED_BACK_NAMES, LAGGING_NAMES, WITNESS_NAME, ABSENT_NAME = ("c0", "c1"), ("c2", "c3"), "c4", "c3"


def get_health(cluster):
    response = cluster.admin.send_request("GET", "/v1/admin/status")
    return response.parse_json()["health"] if response.status == 200 else {}


def halt_groups(cluster):
    for name in ROLLED_BACK_NAMES:
        cluster.stop_nodes(name)
        cluster.save_data_directory(name, "backup")
        cluster.start_nodes(name)
        time.sleep(1)
        cluster.require_healthy()
    cluster.stop_nodes(*LAGGING_NAMES)
    for key, value in make_values("discarded", 50).items():
        cluster.client.load_value(key, value)
    time.sleep(1)
    cluster.kill_nodes(*ROLLED_BACK_NAMES)
    time.sleep(2)
    for name in ROLLED_BACK_NAMES:
        cluster.restore_data_directory(name, "backup")
    cluster.signal_node(WITNESS_NAME, signal.SIGSTOP)
    cluster.start_nodes(*ROLLED_BACK_NAMES, *LAGGING_NAMES)
    time.sleep(5)
    cluster.signal_node(WITNESS_NAME, signal.SIGCONT)
    require_setup(wait_until(lambda: f"the history of {WITNESS_NAME} ends" in str(get_health(cluster)), 20), "no group halted in 20 s")
    time.sleep(2)


def is_witness_removed(cluster):
    groups = cluster.get_status().get("groups")
    return groups and all(group.get("leader") and WITNESS_NAME not in group["voters"] for group in groups)


def check_scenario():
    with Cluster(control_count=5) as cluster:
        expected = make_values("key", 100)
        cluster.client.load_values(expected)
        halt_groups(cluster)
        cluster.kill_nodes(WITNESS_NAME)
        if not IS_TRIGGER_OMITTED:
            cluster.kill_nodes(ABSENT_NAME)
        declaration = ("group", "declare-lost", "--dir", cluster.secrets_directory, "--yes", WITNESS_NAME)
        is_declared = wait_until(lambda: cluster.run_command(*declaration, check=False), 15)
        if is_declared:
            wait_until(lambda: is_witness_removed(cluster), 10)
            time.sleep(2)
        if not IS_TRIGGER_OMITTED:
            cluster.start_nodes(ABSENT_NAME)
        time.sleep(4)
        read_counts, is_repeated = cluster.client.wait_for_reads(expected, 5), None
        if not are_all_correct(read_counts):  # The status names this command as the remedy.
            is_repeated = cluster.run_command(*declaration, check=False)
            read_counts = cluster.client.wait_for_reads(expected, 15)
        summary = f"every survivor runs: {is_declared=} {is_repeated=} reads={read_counts} health={str(get_health(cluster))[:300]}"
        assert_behavior(are_all_correct(read_counts), summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
