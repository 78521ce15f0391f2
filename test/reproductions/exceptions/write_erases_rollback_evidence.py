"""All control disks lose the latest writes, but no fence, and every node restarts. The 3 witnesses start after the 4 other storage nodes,
and after the operator has skipped them.

Clients put other keys throughout. The witnesses have the evidence on intact disks, so the rollback must be reported once
they run (docs/guarantees.md). CERTKV_OMIT_TRIGGER=1 sends no put once the witnesses start.
"""
import os
import signal
import threading
import time

from cluster import Cluster, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, start_thread, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
MAX_ROUND_COUNT = 8
WRITER_COUNT = 8


def is_rollback_reported(cluster):
    return "accept-rollback" in str(cluster.get_status().get("health"))


def roll_back_writes(cluster, written):
    """Returns the names of the witnesses, with every node stopped."""
    time.sleep(3)
    for name in cluster.control_names:
        cluster.signal_node(name, signal.SIGSTOP)
        cluster.save_data_directory(name, "snapshot")
        cluster.signal_node(name, signal.SIGCONT)
    cluster.client.load_values(written)
    cluster.kill_nodes(*cluster.names)
    for name in cluster.control_names:
        cluster.restore_data_directory(name, "snapshot")
    return [name for name in cluster.storage_names if os.path.getsize(f"{cluster.get_data_directory(name)}/COMMITS")]


def run_round():
    """Returns None if the snapshot lacks a fence, which every storage node detects."""
    with Cluster(storage_count=7) as cluster:
        written, is_stopped = make_values("written", 5), threading.Event()
        witness_names = roll_back_writes(cluster, written)
        require_setup(2 <= len(witness_names) <= 3, f"{witness_names=}; expected 2 or 3")
        cluster.start_nodes(*[name for name in cluster.names if name not in witness_names])
        # Earlier releases lack the command, and stop waiting by themselves.
        wait_until(lambda: is_rollback_reported(cluster) or "skip-witnesses" in str(cluster.get_status()), 20)
        cluster.run_command("group", "skip-witnesses", "--yes", check=False)
        require_setup(wait_until(lambda: is_rollback_reported(cluster) or cluster.client.put_key("other", "value").status == 200, 90), "no put succeeded in 90 s")
        if is_rollback_reported(cluster):
            return None

        def repeat_put(key):
            while not is_stopped.wait(0.005):
                cluster.client.put_key(key, "value")

        threads = [start_thread(repeat_put, f"other-{index}") for index in range(0 if IS_TRIGGER_OMITTED else WRITER_COUNT)]
        time.sleep(2)
        cluster.start_nodes(*witness_names)
        wait_until(lambda: is_rollback_reported(cluster) or cluster.is_healthy(), 90)
        is_reported = wait_until(lambda: is_rollback_reported(cluster), 10)
        is_stopped.set()
        for thread in threads:
            thread.join()
        read_counts = cluster.client.count_reads(written)
        description = f"with every node running, {is_reported=} is_healthy={cluster.is_healthy()} {read_counts=}"
        assert_behavior(not has_wrong_answer(read_counts), f"{description}; expected a reported rollback and 503")
        return description


def check_scenario():
    description = next(filter(None, (run_round() for _ in range(MAX_ROUND_COUNT))), None)
    require_setup(description, f"each of {MAX_ROUND_COUNT} snapshots lacked a fence")
    return description


run_scenario(check_scenario)
