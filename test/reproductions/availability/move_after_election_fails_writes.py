#!/usr/bin/env python3
"""An index leader dies with an unread commit, and the key's range moves before the gateway, which is paused meanwhile, repeats it.

Fails if the put fails although its 9 s have not passed. CERTKV_OMIT_TRIGGER=1 omits the move.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import ROOT_GROUP, Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

SOURCE_GROUP, TARGET_GROUP, MAX_PAUSE_SECONDS = 3, 2, 7


def check_scenario():
    with Cluster(control_count=5, gateway_count=2, index_group_count=2) as cluster, ThreadPoolExecutor() as pool:
        cluster.move_tenant("default", SOURCE_GROUP)
        require_setup(wait_until(lambda: (leaders := cluster.get_leaders()) and leaders[SOURCE_GROUP] not in (None, leaders[ROOT_GROUP], leaders[TARGET_GROUP]), 30),
                      f"group {SOURCE_GROUP} has no leader of its own")
        leader, client = cluster.get_leaders()[SOURCE_GROUP], Client(cluster.port + 1, cluster.client.token)
        client.load_value("key", "old")
        cluster.signal_node(leader, signal.SIGSTOP)
        time.sleep(0.05)
        start, put = time.monotonic(), pool.submit(client.put_key, "key", "new")
        time.sleep(0.2)
        cluster.signal_node("g1", signal.SIGSTOP)
        cluster.kill_nodes(leader)
        cluster.gateway_names = ["g0"]
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.move_tenant("default", TARGET_GROUP)
        cluster.signal_node("g1", signal.SIGCONT)
        pause_seconds, response = time.monotonic() - start, put.result()
        require_setup(pause_seconds < MAX_PAUSE_SECONDS, f"the election and the move took {pause_seconds:.1f} s")
        description = f"the put has status={response.status} after {response.seconds:.1f} s, with {pause_seconds=:.1f}"
        assert_behavior(response.status == 200, description)
        cluster.client.assert_readable({"key": "new"}, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
