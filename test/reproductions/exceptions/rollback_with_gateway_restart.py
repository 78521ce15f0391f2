"""All control disks lose the latest writes, but no fence, and the gateway that acknowledged them restarts too. Fails on a wrong answer."""
import signal
import time

from cluster import Cluster, assert_behavior, has_wrong_answer, make_values, run_scenario


def run_round():
    with Cluster() as cluster:
        written = make_values("written", 5)
        time.sleep(3)
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
            cluster.save_data_directory(name, "snapshot")
            cluster.signal_node(name, signal.SIGCONT)
        cluster.client.load_values(written)
        cluster.kill_nodes(*cluster.names)
        for name in cluster.control_names:
            cluster.restore_data_directory(name, "snapshot")
        cluster.start_nodes(*cluster.names)
        cluster.wait_until_healthy(15)
        read_counts = cluster.client.count_reads(written)
        assert_behavior(not has_wrong_answer(read_counts), f"{read_counts=}; expected correct answers or 503")
        return read_counts


run_scenario(lambda: [run_round() for _ in range(3)])  # A round that loses a fence is detected.
