"""`certkv node remove` of a stopped voter of three, with a successor in its domain, and no other fault.

If the command succeeds, the node must be removed and its credentials must no longer work.
CERTKV_OMIT_TRIGGER=1 drains the node before the removal.
"""
import os
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def get_node_states(cluster):
    return {node["name"]: node["state"] for node in cluster.get_status().get("nodes", [])}


def run_removal():
    with Cluster() as cluster:
        cluster.client.load_values(make_values("key", 50))
        cluster.stop_nodes("c2")
        require_setup(wait_until(lambda: get_node_states(cluster).get("c2") == "suspect", 60), "node=c2 did not become suspect")
        cluster.issue_credentials("c3", "d2")
        cluster.start_nodes("c3")
        require_setup(wait_until(lambda: get_node_states(cluster).get("c3") == "up", 60), "node=c3 did not register")
        time.sleep(2)
        if IS_TRIGGER_OMITTED:
            cluster.run_command("node", "drain", "c2")
        require_setup(wait_until(lambda: cluster.run_command("node", "remove", "c2", check=False), 60), "`node remove c2` failed for 60 s")

        cluster.start_nodes("c2")
        wait_until(lambda: not cluster.is_running("c2") or get_node_states(cluster).get("c2") == "up", 30)
        states = get_node_states(cluster)
        description = f"`node remove c2` exited with status 0; after a start of c2, is_running={cluster.is_running('c2')} state={states.get('c2')}"
        assert_behavior("c2" not in states, description)
        return description


run_scenario(run_removal)
