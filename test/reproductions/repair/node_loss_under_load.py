"""Usage: node_loss_under_load.py [BODY_COUNT]

One of 6 storage nodes dies with BODY_COUNT (300,000) bodies of 2 KiB. Each control and storage node sends through a limited link.
Fails unless repair finishes, no leader steps down, no call of the Go client fails, and every value is right.
"""
import sys

from cluster import KIB, run_scenario
from large_cluster import LargeCluster, enter_network_namespace
from loaded_repair import check_repair

BODY_COUNT = int(sys.argv[1]) if len(sys.argv) > 1 else 300_000


def check_scenario():
    with LargeCluster("--repair-delay", "3s") as cluster:
        storage_nodes = cluster.select_nodes(role="storage")
        # Each node holds half of the bodies.
        return check_repair(cluster, 2 * BODY_COUNT, 2 * KIB, cluster.select_nodes(role="control") + storage_nodes, storage_nodes[:1])


enter_network_namespace()
run_scenario(check_scenario)
