"""A started copy of the cluster must not make the original lose acknowledged puts.

The original's storage nodes stop, the cluster is copied, and the copy starts on other ports. Its storage directories are current, as
after a move. With --snapshot, the copy is made earlier, while all nodes run. The original's gateway takes puts, the copy is deleted,
and the storage nodes return. CERTKV_OMIT_TRIGGER=1 does not start the copy.
"""
import os
import signal
import sys
import time

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, are_all_correct, assert_behavior, make_values, run_scenario, wait_until


def signal_running_nodes(cluster, number):
    for name in filter(cluster.is_running, cluster.names):
        cluster.signal_node(name, number)


def start_copy():
    is_snapshot = "--snapshot" in sys.argv
    with Cluster() as original:
        original.client.load_values(make_values("earlier", 20))
        if not is_snapshot:
            original.stop_nodes(*original.storage_names)
        signal_running_nodes(original, signal.SIGSTOP)
        with Cluster(port=BASE_PORT + CLUSTER_PORT_COUNT, template_directory=original.directory) as copy:
            signal_running_nodes(original, signal.SIGCONT)
            if is_snapshot:
                for index in range(25):
                    original.client.put_key(f"between-{index}", f"value-{index}")
                    time.sleep(1)
                original.stop_nodes(*original.storage_names)
            time.sleep(5)
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                copy.start_nodes(*copy.names)
            wait_until(lambda: original.client.put_key("probe", "value").status == 200, 20)
            acknowledged = original.client.put_values(make_values("later", 30, 200_000))
            running_names = [name for name in copy.processes if copy.is_running(name)]
        original.start_exited_nodes()
        original.clear_gateway_cache()
        read_counts = original.client.wait_for_reads(acknowledged, 20)
        description = f"nodes of the copy that kept running={running_names}; {len(acknowledged)} acknowledged puts have reads={read_counts}"
        assert_behavior(are_all_correct(read_counts), description)
        return description


run_scenario(start_copy)
