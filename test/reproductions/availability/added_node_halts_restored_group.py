"""Control node c3 replaces c0 after a backup of c0 to c2. These are restored, c3 starts unchanged, and c0 and c1 are paused for 8 s.

Fails unless `accept-rollback` then restores service, with every node running.
"""
import signal
import time

from cluster import Cluster, make_values, require_setup, run_scenario, wait_until


def check_scenario():
    with Cluster() as cluster:
        names, values = cluster.control_names, make_values("key", 20)
        cluster.client.load_values(values)
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "backup")
        cluster.issue_credentials("c3", "d0")
        cluster.start_nodes(*names, "c3")
        require_setup(wait_until(lambda: cluster.run_command("node", "drain", "c0", "--wait", check=False), 30), "node=c0 was not drained")
        for _ in range(4):  # The discarded history gets the higher terms.
            cluster.restart_nodes("c1")
            time.sleep(2)

        cluster.stop_nodes(*names, "c3")
        for name in names:
            cluster.restore_data_directory(name, "backup")
            cluster.start_nodes(name)
        require_setup(wait_until(lambda: "accept-rollback" in str(cluster.get_status().get("health")), 30), "the status reported no rollback in 30 s")
        cluster.start_nodes("c3")
        time.sleep(5)
        for name in names[:2]:
            cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(8)
        for name in names[:2]:
            cluster.signal_node(name, signal.SIGCONT)
        is_accepted = wait_until(lambda: cluster.run_command("group", "accept-rollback", "--yes", check=False), 10)
        cluster.client.assert_readable(values, f"is_accepted={is_accepted}", 15)
        return "every key is readable"


run_scenario(check_scenario)
