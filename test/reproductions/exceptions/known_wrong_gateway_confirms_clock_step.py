#!/usr/bin/env python3
"""One of three gateways has long had a clock that is 55 s ahead, or in a second run an hour behind.
The control nodes restart with clocks that are 55 s ahead,
and the two right gateways are paused until the new leader has heard the wrong one.

Fails if a key gets 404 before its expiry. With CERTKV_OMIT_TRIGGER=1, the third gateway's clock is right too.
"""
import os
import signal
import time

from cluster import PORT_OFFSETS, Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

GATEWAY_ERRORS_SECONDS = (0,) if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else (55, -3600)
STEP_SECONDS, TTL_SECONDS = 55, 50
PORT_OFFSETS["c"] = 4  # The default leaves ports for only two gateways.


def check_gateway_error(error_seconds):
    with Cluster(gateway_count=3, has_clock_offsets=True) as cluster:
        client = cluster.client
        cluster.set_clock_offset(error_seconds, "g2")
        time.sleep(8)  # The leader logs that the clock of g2 is wrong.
        expiry = time.time() + TTL_SECONDS
        client.load_values({"key": "value"}, expiration_ttl=TTL_SECONDS)
        cluster.kill_nodes(*cluster.control_names)
        for name in ("g0", "g1"):
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        Client(cluster.port + 2, client.token).load_value("permanent", "value")
        time.sleep(1)
        for name in ("g0", "g1"):
            cluster.signal_node(name, signal.SIGCONT)
        client.load_value("permanent", "value")
        cluster.set_clock_offset(0, *cluster.control_names)
        require_setup(time.time() < expiry - 10, "the restart took too long")
        is_absent = wait_until(lambda: client.get_key("key").status == 404, 5)
        early_seconds = expiry - time.time()
        assert_behavior(not is_absent or early_seconds < 1, f"the key got 404 {early_seconds:.0f} s before its expiry with error_seconds={error_seconds}")


def check_scenario():
    for error_seconds in GATEWAY_ERRORS_SECONDS:
        check_gateway_error(error_seconds)
    return "the key did not expire early"


if __name__ == "__main__":
    run_scenario(check_scenario)
