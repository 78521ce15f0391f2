#!/usr/bin/env python3
"""Four of 5 control disks are rolled back while the intact c0 is paused. When it resumes, the index group halts.

To keep the entries from before the rollback, the operator follows the manual, and declares all voters lost but those of
c0's history. Fails if the status lists another node in that history, if its end time is not between the puts and the pause,
or if the acknowledged puts from before the rollback are then absent.
With CERTKV_OMIT_TRIGGER=1, their rolling restart follows the rollback, so that they have the higher term and win the election.
"""
import os
import re
import signal
import time
from datetime import datetime

from cluster import (FIRST_INDEX_GROUP, Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario,
                     wait_until)

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
INTACT_NAME, ROLLED_BACK_NAMES = "c0", ("c1", "c2", "c3", "c4")
HISTORY_PATTERN = r"the history of ([\w, ]+) ends at index \d+ at ([\w:-]+)"


def find_conflict(cluster):
    status = cluster.admin.send_request("GET", "/v1/admin/status").body.decode()
    return re.search(rf"group {FIRST_INDEX_GROUP} has halted[^(;]*\({HISTORY_PATTERN}; {HISTORY_PATTERN}\)", status)


def raise_terms(cluster):
    for name in 2 * ROLLED_BACK_NAMES:
        cluster.restart_nodes(name)
        time.sleep(1.5)


def check_scenario():
    with Cluster(control_count=5) as cluster:
        names, expected = cluster.control_names, make_values("key", 50)
        cluster.stop_nodes(*names)
        for name in ROLLED_BACK_NAMES:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*names)
        cluster.require_healthy()
        load_start_time = int(time.time())
        for key, value in expected.items():
            cluster.client.load_value(key, value)
        if not IS_TRIGGER_OMITTED:
            raise_terms(cluster)
        time.sleep(1)

        cluster.kill_nodes(*ROLLED_BACK_NAMES)
        time.sleep(3)
        cluster.signal_node(INTACT_NAME, signal.SIGSTOP)
        pause_time = time.time()
        for name in ROLLED_BACK_NAMES:
            cluster.restore_data_directory(name, "backup")
        cluster.start_nodes(*ROLLED_BACK_NAMES)
        time.sleep(5)
        if IS_TRIGGER_OMITTED:
            raise_terms(cluster)
        else:  # A second term makes the two histories distinguishable.
            cluster.restart_nodes(ROLLED_BACK_NAMES[0])
            time.sleep(3)
        cluster.signal_node(INTACT_NAME, signal.SIGCONT)
        require_setup(wait_until(lambda: find_conflict(cluster), 20), "the index group did not halt in 20 s")
        conflict = find_conflict(cluster)
        require_setup(conflict, "the status no longer reports the conflict")

        end_times = dict(re.findall(HISTORY_PATTERN, conflict[0]))
        assert_behavior(INTACT_NAME in end_times, f"expected a history of {INTACT_NAME} alone in status={conflict[0]!r}")
        end_time = datetime.fromisoformat(end_times[INTACT_NAME]).timestamp()
        assert_behavior(load_start_time <= end_time <= pause_time, f"expected an end from {load_start_time=} to {pause_time=} in status={conflict[0]!r}")
        lost_names = [name for name in names if name != INTACT_NAME]
        cluster.kill_nodes(*lost_names)
        cluster.declare_lost(*lost_names)
        read_counts = cluster.client.wait_for_reads(expected, 25)
        summary = f"intact_node={INTACT_NAME} status={conflict[0]!r} {lost_names=}; puts from before the rollback: reads={read_counts}"
        assert_behavior(are_all_correct(read_counts), summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
