#!/usr/bin/env python3
"""All control disks lose the latest puts, but no fence. The cluster restarts without two of the three storage nodes, and the third has no positions.

Fails if a lost put gets 404, if the status does not name `skip-witnesses`, or if the keys are not readable after the newest disks have
returned and the operator has run that command.
"""
import os
import signal
import time

from cluster import Cluster, are_all_correct, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until


def restart_control_nodes(cluster, label):
    for name in cluster.control_names:
        cluster.restore_data_directory(name, label)
    cluster.start_nodes(*cluster.control_names)


def check_scenario():
    with Cluster() as cluster:
        earlier, later = make_values("earlier", 5), make_values("later", 5)
        cluster.client.load_values(earlier)
        cluster.run_reconciliation()  # The next fence follows in about 11 s.
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "backup")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGCONT)
        cluster.client.load_values(later)
        time.sleep(0.5)  # The third copies arrive.
        cluster.kill_nodes(*cluster.names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "newest")
        os.remove(f"{cluster.get_data_directory('s0')}/COMMITS")

        restart_control_nodes(cluster, "backup")
        cluster.start_nodes("s0", "g0")
        require_setup(wait_until(cluster.get_status, 60), "no status after 60 s")
        time.sleep(20)  # The root leader suspects the other storage nodes.
        restored_counts = cluster.client.wait_for_reads(later, 1)
        assert_behavior(not has_wrong_answer(restored_counts), f"on the restored disks, the lost puts have reads={restored_counts}")

        cluster.kill_nodes(*cluster.control_names)
        restart_control_nodes(cluster, "newest")
        assert_behavior(wait_until(lambda: "skip-witnesses" in str(cluster.get_status()), 60), "the status does not name skip-witnesses")
        cluster.run_command("group", "skip-witnesses", "--yes")
        final_counts = cluster.client.wait_for_reads(earlier | later, 60)
        description = f"{restored_counts=} {final_counts=}"
        assert_behavior(are_all_correct(final_counts), description)
        return description


run_scenario(check_scenario)
