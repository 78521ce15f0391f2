"""Control node c3 replaces c0 after a backup of c0 to c2. These are restored, and cannot reach each other for 10 s while c3 rejoins on its own disk.

Fails if a group halts, or unless `accept-rollback` then restores service with every node running.
"""
import os
import subprocess
import sys
import time

from cluster import Cluster, assert_behavior, enable_private_loopback, get_unshare_command, make_values, require_setup, run_scenario, wait_until


def drop_packets(match):
    """Replaces the rule of the script's network namespace."""
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""flush ruleset
        table ip partition {{ chain input {{ type filter hook input priority 0; {match} drop; }}; }}""")


def check_scenario():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, *sys.argv, "--in-namespace"])
    enable_private_loopback()
    with Cluster(has_distinct_addresses=True) as cluster:
        names, values = cluster.control_names, make_values("key", 20)
        cluster.client.load_values(values)
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "backup")
        cluster.issue_credentials("c3", "d0")
        cluster.start_nodes(*names, "c3")
        require_setup(wait_until(lambda: cluster.run_command("node", "drain", "c0", "--wait", check=False), 30), "node=c0 was not drained")
        for _ in range(8):  # The discarded history gets the higher terms.
            cluster.restart_nodes("c3")
            time.sleep(2)

        cluster.stop_nodes(*names, "c3")
        for name in names:
            cluster.restore_data_directory(name, "backup")
            cluster.start_nodes(name)
        require_setup(wait_until(lambda: "accept-rollback" in str(cluster.get_status().get("health")), 30), "the status reported no rollback in 30 s")
        for name in names[1:]:  # Otherwise c3 knows later incarnations, for which they would restart.
            cluster.restart_nodes(name)
            time.sleep(2)
        drop_packets(f"tcp dport {cluster.get_address('c3').rpartition(':')[2]}")  # c3 registers, but cannot rejoin.
        cluster.start_nodes("c3")
        require_setup(wait_until(lambda: "c3" in [node["name"] for node in cluster.get_status().get("nodes", [])], 30), "node=c3 did not register")
        addresses = ", ".join(map(cluster.get_source_ip, names))
        drop_packets(f"ip saddr {{ {addresses} }} ip daddr {{ {addresses} }}")
        time.sleep(10)
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        is_accepted = wait_until(lambda: cluster.run_command("group", "accept-rollback", "--yes", check=False), 10)
        cluster.client.assert_readable(values, f"is_accepted={is_accepted}", 15)
        halted_names = [name for name in names if "halting" in cluster.read_file(f"{name}.stderr")]
        assert_behavior(not halted_names, f"{halted_names=}; expected none")
        return "every key is readable"


run_scenario(check_scenario)
