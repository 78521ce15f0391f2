#!/usr/bin/env python3
"""An index group's three voters are restored from before a drain, just after a crash of the successor, whose disk is intact.

The map still lists the successor as up, so the drained node's replica answers polls, and the old history elects a leader.
Fails unless the puts after the backup are readable once the successor has started. With --without-witnesses, no fence follows the
backup, the gateway restarts, and the storage nodes are down until the successor starts: no get may then be answered wrongly.
CERTKV_OMIT_TRIGGER=1 starts the restored voters only after the map lists the successor as down.
"""
import os
import signal
import sys
import time

from cluster import ROOT_GROUP, are_all_correct, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until
from restored_index_group_awaits_drained_voter import SixVoterCluster

HAS_WITNESSES = "--without-witnesses" not in sys.argv
SUCCESSOR_NAME = "c6"


def get_node_state(cluster, name):
    return next((node["state"] for node in cluster.get_status().get("nodes", []) if node["name"] == name), None)


def check_scenario():
    with SixVoterCluster(control_count=6) as cluster:
        voters = cluster.get_voters()
        saved_names, drained_name = voters[2], voters[2][0]
        require_setup(not set(saved_names) & set(voters[ROOT_GROUP]), f"the groups share a voter: {voters=}")

        def count_removals():
            return cluster.read_file(f"{drained_name}.stderr").count("removing a replica")

        cluster.issue_credentials(SUCCESSOR_NAME, f"d{int(drained_name[1:]) % 3}")
        cluster.start_nodes(SUCCESSOR_NAME)
        require_setup(wait_until(lambda: get_node_state(cluster, SUCCESSOR_NAME) == "up", 60), f"node={SUCCESSOR_NAME} did not register")
        cluster.run_reconciliation()  # The next fence follows in about 11 s.
        time.sleep(0.5)
        for name in saved_names:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in saved_names:
            cluster.save_data_directory(name, "backup")
        for name in saved_names:
            cluster.signal_node(name, signal.SIGCONT)
        cluster.run_command("node", "drain", drained_name)
        require_setup(wait_until(count_removals, 60), f"node={drained_name} kept its replica")
        values = make_values("key", 20)
        cluster.client.load_values(values)
        if HAS_WITNESSES:
            cluster.run_reconciliation()
        time.sleep(1)  # The successor receives every entry.

        cluster.kill_nodes(*saved_names)
        if not HAS_WITNESSES:
            cluster.kill_nodes(*cluster.storage_names, "g0")
            cluster.start_nodes("g0")
        for name in saved_names:
            cluster.restore_data_directory(name, "backup")
        cluster.kill_nodes(SUCCESSOR_NAME)
        if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
            require_setup(wait_until(lambda: get_node_state(cluster, SUCCESSOR_NAME) in ("suspect", "dead"), 60), "the successor is still up")
        cluster.start_nodes(drained_name)
        wait_until(lambda: count_removals() > 1, 1)
        cluster.start_nodes(*saved_names[1:])
        early_counts = cluster.client.wait_for_reads(values, 8)
        cluster.start_nodes(SUCCESSOR_NAME, *([] if HAS_WITNESSES else cluster.storage_names))
        time.sleep(5)
        final_counts = cluster.client.wait_for_reads(values, 15)
        description = f"{early_counts=} {final_counts=} voters={cluster.get_voters()[2]} problems={cluster.list_problems()}"
        assert_behavior(not has_wrong_answer(early_counts) and are_all_correct(final_counts), description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
