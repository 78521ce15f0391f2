#!/usr/bin/env python3
"""Storage nodes that stall for a second now and then, as on busy hosts, are declared dead while they wait for readmission.

Every 1.5 s, 5 of 30 storage nodes are stopped for 1.2 s, which is too short to miss heartbeats. The slowness rule needs
over 55 s to declare a node dead, so the script fails if one is dead within 50 s.
"""
import random
import signal
import time

from cluster import assert_behavior, run_scenario
from stress import StressCluster, enter_network_namespace


def check_storage_nodes():
    with StressCluster(6, 30, 1, index_group_count=1, init_flags=("--repair-delay", "10s")) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 8), value_size=256, put_fraction=1.0, rate=500)
        generator.set_profile()
        selector, dead_names, max_suspect_count, deadline = random.Random(1), set(), 0, time.monotonic() + 50
        while time.monotonic() < deadline:
            stalled = selector.sample(cluster.storage_names, 5)
            for signal_number, seconds in ((signal.SIGSTOP, 1.2), (signal.SIGCONT, 0.3)):
                for name in stalled:
                    cluster.signal_node(name, signal_number)
                time.sleep(seconds)
            states = {node["name"]: node["state"] for node in cluster.get_status().get("nodes", [])}
            dead_names |= {name for name, state in states.items() if state == "dead"}
            max_suspect_count = max(max_suspect_count, list(states.values()).count("suspect"))
        message = f"max_suspect_count={max_suspect_count} dead_nodes={sorted(dead_names)}"
        assert_behavior(not dead_names, message)
        return message


enter_network_namespace()
run_scenario(check_storage_nodes)
