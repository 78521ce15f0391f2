"""A control node loses its disk, and all control nodes restart, one of them with an old map.

Spare node c4 is stopped. Voter c2 is drained and takes its groups back, under new replica ids. All control nodes stop, and c2 loses
its disk. c4 and c2 start first. With every node running, the cluster must serve again.
CERTKV_OMIT_TRIGGER=1 keeps c4 running until the others stop, so that its map is current.
"""
import os
import time

from cluster import Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def get_node_states(cluster):
    return {node["name"]: node["state"] for node in cluster.get_status().get("nodes", [])}


def add_control_node(cluster, name, domain):
    cluster.issue_credentials(name, domain)
    cluster.start_nodes(name)
    require_setup(wait_until(lambda: get_node_states(cluster).get(name) == "up", 60), f"node={name} did not register")


def drain_node(cluster, name):
    require_setup(wait_until(lambda: cluster.run_command("node", "drain", name, "--wait", check=False), 60), f"node={name} was not drained")


def run_restart():
    with Cluster() as cluster:
        values = make_values("key", 50)
        cluster.client.load_values(values)
        add_control_node(cluster, "c4", "d0")
        drain_node(cluster, "c4")
        time.sleep(3)
        if not IS_TRIGGER_OMITTED:
            cluster.stop_nodes("c4")
        add_control_node(cluster, "c3", "d2")
        drain_node(cluster, "c2")
        cluster.run_command("node", "drain", "c2", "--cancel")
        drain_node(cluster, "c3")
        time.sleep(3)

        cluster.stop_nodes(*filter(cluster.is_running, ["c0", "c1", "c2", "c3", "c4"]))
        cluster.remove_data_directory("c2")
        flags = ("--control", ",".join(map(cluster.get_address, ["c0", "c1", "c2", "c3", "c4"])))
        cluster.start_nodes("c4", "c2", flags=flags)
        time.sleep(10)
        cluster.start_nodes("c0", "c1", "c3", flags=flags)
        read_counts = cluster.client.wait_for_reads(values, 45)
        if not are_all_correct(read_counts):
            cluster.stop_nodes("c2")
            cluster.start_nodes("c2", flags=flags)
            print(f"after a restart of c2: reads={cluster.client.wait_for_reads(values, 20)}")
        response = cluster.admin.send_request("GET", "/v1/admin/status")
        exits = {name: cluster.get_last_log_line(name) for name in cluster.processes if not cluster.is_running(name)}
        description = f"reads={read_counts} exited_nodes={exits} status={response.parse_json().get('health', response.status)}"
        assert_behavior(are_all_correct(read_counts), description)
        return description


run_scenario(run_restart)
