#!/usr/bin/env python3
"""A gateway is paused for 0.7 s right after each of 12 bursts of gets of a 1 MiB value, whose clients then read nothing.

Each download whose hold the pause has delayed keeps its window until it ends, although its body is not collected.
These windows fill the tenant's share of memory.
Fails if the tenant's put is refused 10 s after the last pause. With CERTKV_OMIT_TRIGGER=1, each pause starts 0.3 s later.
"""
import contextlib
import os
import signal
import socket
import time

from cluster import MIB, Cluster, assert_behavior, raise_descriptor_limit, run_scenario

BURST_COUNT = 12
BURST_SIZE = 80


def check_scenario():
    raise_descriptor_limit(4096)
    with Cluster() as cluster, contextlib.ExitStack() as connections:
        cluster.client.load_value("key", os.urandom(MIB))
        cluster.client.get_key("key")
        for _ in range(BURST_COUNT):
            cluster.signal_node("g0", signal.SIGSTOP)  # The requests of a burst arrive at once.
            for _ in range(BURST_SIZE):
                connection = connections.enter_context(cluster.client.open_raw_request("GET", "/v1/keys/key"))
            cluster.signal_node("g0", signal.SIGCONT)
            connection.recv(1, socket.MSG_PEEK)
            if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
                time.sleep(0.3)
            cluster.signal_node("g0", signal.SIGSTOP)
            time.sleep(0.7)
            cluster.signal_node("g0", signal.SIGCONT)
            time.sleep(0.3)
        time.sleep(10)
        response = cluster.client.put_key("large", os.urandom(25 * MIB))
        assert_behavior(response.status == 200, f"the put got status={response.status} after {response.seconds:.1f} s: {response.body[:200]}")
        return f"the put succeeded in {response.seconds:.1f} s"


if __name__ == "__main__":
    run_scenario(check_scenario)
