"""Two control nodes of different domains are restored from their backups at new addresses, one after the other.

The cluster is healthy in between, and there is no partition. Each node must rejoin. The fault needs the first restored
process to win a tie of random ids, so the scenario is repeated. CERTKV_OMIT_TRIGGER=1 restores the second at its previous address.
"""
import os
import re
import time

from cluster import Cluster, assert_behavior, run_scenario

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
ATTEMPT_COUNT = 5


class MovableCluster(Cluster):
    moved_names = ()

    def get_source_ip(self, name):
        return "127.0.0.2" if name in self.moved_names else "127.0.0.1"


def restore_node(cluster, name, is_moved):
    cluster.kill_nodes(name)
    cluster.restore_data_directory(name, "backup")
    if is_moved:
        cluster.moved_names += (name,)
    cluster.start_nodes(name, flags=("--allow-move-to", cluster.get_address(name), "--control", ",".join(map(cluster.get_address, cluster.control_names))))
    time.sleep(4)


def run_restores():
    for attempt in range(ATTEMPT_COUNT):
        with MovableCluster() as cluster:
            for name in ("c0", "c1"):
                cluster.stop_nodes(name)
                cluster.save_data_directory(name, "backup")
                cluster.start_nodes(name)
                time.sleep(2)
                cluster.require_healthy()
            restore_node(cluster, "c0", True)
            cluster.require_healthy()
            restore_node(cluster, "c1", not IS_TRIGGER_OMITTED)
            is_healthy = cluster.wait_until_healthy(40)
            refusals = re.findall(r'belongs to another copy[^"]*', cluster.read_file("c1.stderr"))
            assert_behavior(is_healthy, f"{attempt=} health={cluster.get_status().get('health')} refusal={refusals[-1:]}")
    return f"both nodes rejoined in {ATTEMPT_COUNT} attempts"


run_scenario(run_restores)
