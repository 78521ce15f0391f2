#!/usr/bin/env python3
"""All control disks lose the latest puts and deletes, but no fence. The gateway restarts too, and the two storage nodes that witnessed those
writes stay down. Meanwhile other storage nodes take over their placement groups, and each control node restarts again.

--no-spares, --no-restarts and --default-delay omit those steps. Fails on a wrong answer before or after the witnesses return, or if a value is unreadable once the newest disks are back.
"""
import signal
import sys
import time

from cluster import Cluster, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until

WITNESS_NAMES, SPARE_NAMES = ["s0", "s1"], [] if "--no-spares" in sys.argv else ["s3", "s4"]


def check_reads(cluster, expected, description):
    read_counts = cluster.client.count_reads(expected)
    print(f"{description}: {read_counts=}")
    assert_behavior(not has_wrong_answer(read_counts), f"{description}: {read_counts=}; expected correct answers or 503")


def restart_on_disks(cluster, label):
    for name in cluster.control_names:
        cluster.restore_data_directory(name, label)
    cluster.start_nodes(*cluster.control_names)


def check_scenario():
    with Cluster() as cluster:
        deleted, written = make_values("deleted", 3), make_values("written", 3)
        cluster.client.load_values(deleted)
        if "--default-delay" not in sys.argv:
            cluster.run_command("settings", "--repair-delay", "5s")
        for name in SPARE_NAMES:
            cluster.issue_credentials(name, f"d{name[1]}")
        cluster.kill_nodes("s2")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
            cluster.save_data_directory(name, "snapshot")
            cluster.signal_node(name, signal.SIGCONT)
        cluster.client.load_values(written)
        for key in deleted:
            require_setup(wait_until(lambda key=key: cluster.client.send_key_request("DELETE", key).status == 204, 20), f"{key=} was not deleted")
        expected = {**written, **dict.fromkeys(deleted)}
        cluster.kill_nodes(*cluster.names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "newest")

        restart_on_disks(cluster, "snapshot")
        cluster.start_nodes("s2", "g0", *SPARE_NAMES)
        time.sleep(20)
        check_reads(cluster, expected, "without the witnesses")
        for name in [] if "--no-restarts" in sys.argv else cluster.control_names:
            cluster.restart_nodes(name)
            time.sleep(4)
        check_reads(cluster, expected, "after a rolling restart")
        cluster.start_nodes(*WITNESS_NAMES)
        time.sleep(5)
        check_reads(cluster, expected, "with the witnesses")

        cluster.kill_nodes(*cluster.control_names)
        restart_on_disks(cluster, "newest")
        cluster.client.assert_readable(expected, "on the newest disks", 90)
        cluster.client.assert_writable("on the newest disks")
        return "no answer was wrong, and the newest disks serve every value"


run_scenario(check_scenario)
