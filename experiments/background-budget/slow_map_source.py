#!/usr/bin/env python3
"""Healthy storage nodes become suspect because the control node from which they receive the map is slow.

A control node that leads no group loses 30% of its packets to storage nodes, while the epoch rises three times a second and a
gateway sends 1,500 puts/s to 24 storage nodes. Fails if any storage node is not up at some time in 25 s.
"""
import itertools
import threading
import time

from cluster import assert_behavior, run_scenario, start_thread
from stress import StressCluster, enter_network_namespace

DURATION_SECONDS = 25


def check_storage_nodes():
    with StressCluster(6, 24, 1, index_group_count=1, init_flags=("--repair-delay", "10s")) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 8), value_size=256, put_fraction=1.0, rate=1500)
        generator.set_profile()
        slow_name = next(name for name in cluster.control_names if name not in cluster.get_leaders().values())
        is_finished = threading.Event()

        def raise_epochs():
            for index in itertools.takewhile(lambda _: not is_finished.wait(0.15), itertools.count()):
                cluster.run_command("settings", "--repair-rate", f"{256 + index}MiB")

        threads = [start_thread(raise_epochs)]
        states, deadline = set(), time.monotonic() + DURATION_SECONDS
        with cluster.drop_packets([slow_name], 30, cluster.storage_names), generator.measure_phase("slow") as summary:
            while time.monotonic() < deadline:
                time.sleep(0.5)
                states |= {(node["name"], node["state"], *node.get("problems", [])) for node in cluster.get_status().get("nodes", [])
                           if node["role"] == "storage" and node["state"] in ("suspect", "dead")}
        is_finished.set()
        for thread in threads:
            thread.join()
        message = f"epoch={cluster.get_status()['epoch']}; highest put p99={summary['put'][3]} ms; storage nodes that were not up={sorted(states)}"
        assert_behavior(not states, message)
        return message


enter_network_namespace()
run_scenario(check_storage_nodes)
