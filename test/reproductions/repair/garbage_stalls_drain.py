#!/usr/bin/env python3
"""A drain never finishes, although the live data would leave 28% of the other nodes' usable space free.

A destination must have a fifth of its space free, and compaction frees the last garbage only below a tenth.
The status reports only that the node is draining, and `certkv reconcile` does not help.
Trigger: a fifth of the keys are overwritten once before the drain. CERTKV_OMIT_TRIGGER=1 omits those overwrites.
Expected: the drain finishes, as it does with the same live data and no garbage.
"""
import os

from cluster import KIB, MIB, Cluster, assert_behavior, map_parallel, require_setup, run_scenario, wait_until

KEY_COUNT, VALUE_BYTES, DRAIN_TIMEOUT_SECONDS = 3400, 64 * KIB, 40


class SmallCluster(Cluster):
    def start_nodes(self, *names, credentials_name=None, flags=()):
        for name in names:
            super().start_nodes(name, flags=("--capacity", "256MiB") if name in self.storage_names else ())

    def run_command(self, *arguments, check=True):
        return super().run_command(*arguments, *(("--placement-groups", 128) if arguments[0] == "init" else ()), check=check)

    def get_storage_nodes(self):
        return {node["name"]: node for node in self.get_status().get("nodes", []) if node["role"] == "storage"}

    def put_random_values(self, keys):
        map_parallel(lambda key: self.client.load_value(key, os.urandom(VALUE_BYTES)), keys, 16)


def check_drain():
    with SmallCluster(storage_count=5) as cluster:
        keys = [f"key-{index:05d}" for index in range(KEY_COUNT)]
        cluster.put_random_values(keys)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.put_random_values(keys[::5])

        def is_collected():
            cluster.run_reconciliation()
            return sum(cluster.count_bodies().values()) == 3 * KEY_COUNT

        def is_drained():
            cluster.run_reconciliation()
            return cluster.get_storage_nodes().get("s4", {}).get("placement_group_count") == 0

        require_setup(wait_until(is_collected, 60), f"body_counts={cluster.count_bodies()}; expected {3 * KEY_COUNT} in total")
        cluster.run_command("node", "drain", "s4")
        is_finished = wait_until(is_drained, DRAIN_TIMEOUT_SECONDS)
        summary = "; ".join(f"{name} placement_group_count={node['placement_group_count']} body_mib={node['body_bytes'] // MIB} "
                            f"disk_mib={node['disk_bytes'] // MIB} free_mib={node['free_bytes'] // MIB}" for name, node in cluster.get_storage_nodes().items())
        status = cluster.get_status()
        require_setup(is_finished or status["placement_groups"]["moving"] == 0, f"the drain is slow, but has not stopped: {summary}")
        assert_behavior(is_finished, f"no placement group moves after {DRAIN_TIMEOUT_SECONDS} s; reasons={status['health']['reasons']}; {summary}")
        return summary


run_scenario(check_drain)
