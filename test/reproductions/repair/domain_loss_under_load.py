"""Usage: domain_loss_under_load.py [STORAGE_NODE_COUNT]

The control and storage nodes of one of 6 domains die, in a cluster with STORAGE_NODE_COUNT (600) storage nodes and 1,500 keys per node.
Each control node sends through a limited link.
Fails unless repair finishes, no surviving leader steps down, no call of the Go client fails, and every value is right.
"""
import sys

from cluster import run_scenario
from large_cluster import LargeCluster, enter_network_namespace
from loaded_repair import check_repair

STORAGE_NODE_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 600


def check_scenario():
    with LargeCluster("--storage-nodes", STORAGE_NODE_COUNT, "--repair-delay", "3s") as cluster:
        victims = [node for node in cluster.select_nodes(domain="domain-0") if node["role"] != "gateway"]
        return check_repair(cluster, 1500 * STORAGE_NODE_COUNT, 200, cluster.select_nodes(role="control"), victims)


enter_network_namespace()
run_scenario(check_scenario)
