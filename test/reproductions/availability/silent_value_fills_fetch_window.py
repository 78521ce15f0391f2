#!/usr/bin/env python3
"""The 3 holders of one value of 1 MiB are paused, of 6 storage nodes, and 300 clients request that value.

Fails if the idle gateway refuses or delays the tenant's other values, which have a copy on a running node.
CERTKV_OMIT_TRIGGER=1 pauses the same nodes, but no client requests that value.
"""
import collections
import os
import signal
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import MAX_PROBE_SECONDS, MIB, Cluster, assert_behavior, map_parallel, require_setup, run_scenario, start_thread, wait_until

CLIENT_COUNT = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 300
KEY_COUNT, GET_INTERVAL_SECONDS = 60, 0.4


def find_holders(cluster, key):
    holders = set()

    def has_three_holders():
        text = cluster.admin.send_request("GET", f"/v1/admin/locate?tenant=default&key={key}").body.decode()
        holders.update(name for name in cluster.storage_names if f'"{name}"' in text)
        return len(holders) >= 3

    require_setup(wait_until(has_three_holders, 60), f"key={key} has holders={holders}; expected 3")
    return holders


def check_scenario():
    with Cluster(storage_count=6) as cluster, ThreadPoolExecutor(KEY_COUNT) as pool:
        client, keys = cluster.client, [f"key-{index}" for index in range(KEY_COUNT)]
        map_parallel(lambda key: client.load_value(key, os.urandom(MIB)), ["silent", *keys], 4)
        paused_names = find_holders(cluster, "silent")
        keys = [key for key in keys if find_holders(cluster, key) - paused_names]
        cluster.clear_gateway_cache()
        cluster.require_healthy()
        for name in paused_names:
            cluster.signal_node(name, signal.SIGSTOP)
        is_finished = threading.Event()

        def request_silent_value():
            while not is_finished.wait(0.1):
                client.get_key("silent")

        for _ in range(CLIENT_COUNT):
            start_thread(request_silent_value)
        futures = []
        for key in keys:
            time.sleep(GET_INTERVAL_SECONDS)
            futures.append(pool.submit(client.get_key, key))
        responses = [future.result() for future in futures]
        is_finished.set()
        counts = collections.Counter(response.headers.get("X-Certkv-Error", response.status) for response in responses)
        median_seconds = statistics.median(response.seconds for response in responses)
        description = f"gets of reachable values: counts={dict(counts)} {median_seconds=:.2f}"
        assert_behavior("overloaded" not in counts and median_seconds < MAX_PROBE_SECONDS, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
