#!/usr/bin/env python3
"""An SDK's retry must not undo a later write, also if it reaches a gateway that has just started.

Each round puts keys with marked first attempts, overwrites them, pauses one control node for 2 s and restarts the gateway.
The retries arrive during the pause. The gateway asks random control nodes for its map and tenants, so the script makes several rounds.
CERTKV_OMIT_TRIGGER=1 sends the retries only once /readyz reports that the gateway has a map.
"""
import os
import signal
import threading
import time

from cluster import Cluster, assert_behavior, map_parallel, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
ROUND_COUNT, KEY_COUNT, PAUSE_SECONDS, RETRY_WINDOW_SECONDS = 14, 8, 2, 120


def send_attempt(client, key, retry_count):
    is_bulk = key.endswith("bulk")
    path, body = ("/bulk", [{"key": key, "value": "first"}]) if is_bulk else (f"/values/{key}", "first")
    return client.send_request("PUT", client.namespace_path + path, body, {"X-Stainless-Retry-Count": str(retry_count)}).status


def run_round(cluster, round_index):
    """Returns the statuses of the retries, and the keys whose later write was undone."""
    client, start = cluster.client, time.monotonic()
    keys = [f"key-{round_index}-{index}-{'bulk' if index % 2 else 'single'}" for index in range(KEY_COUNT)]
    keys = list(client.put_values({key: "later" for key in keys if send_attempt(client, key, 0) == 200}))
    paused_name = min(set(cluster.control_names) - set(cluster.get_leaders().values()))
    cluster.kill_nodes("g0")
    cluster.signal_node(paused_name, signal.SIGSTOP)
    cluster.start_nodes("g0")
    require_setup(wait_until(lambda: client.send_request("GET", "/healthz").status != 0, 60), "the gateway did not listen in 60 s")
    timer = threading.Timer(PAUSE_SECONDS, cluster.signal_node, (paused_name, signal.SIGCONT))
    timer.start()
    if IS_TRIGGER_OMITTED:
        require_setup(wait_until(lambda: client.send_request("GET", "/readyz").status == 200, 60), "the gateway was not ready in 60 s")
    statuses = map_parallel(lambda key: send_attempt(client, key, 1), keys)
    timer.join()
    require_setup(time.monotonic() - start < RETRY_WINDOW_SECONDS, f"the round exceeded {RETRY_WINDOW_SECONDS} s")
    require_setup(wait_until(lambda: all(client.get_key(key).status == 200 for key in keys), 60), "gets failed for 60 s")
    return statuses, [key for key in keys if client.get_key(key).body == b"first"]


def check_later_writes():
    with Cluster() as cluster:
        for round_index in range(ROUND_COUNT):
            statuses, undone_keys = run_round(cluster, round_index)
            assert_behavior(not undone_keys, f"{round_index=}: retries with {statuses=} replaced the later value of keys={undone_keys}")
        return f"no retry undid a later write in {ROUND_COUNT} rounds"


run_scenario(check_later_writes)
