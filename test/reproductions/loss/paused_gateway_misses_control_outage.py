#!/usr/bin/env python3
"""A gateway's virtual machine is paused for 20 s while all control nodes are down. A put without X-Write-Deadline waits
in its socket. The control nodes start when the pause ends, so no group's elapsed time shows it.

Fails if the put takes effect, over 9 s after its arrival.
"""
from cluster import Cluster, assert_behavior, run_scenario
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, pause_machines, read_status

PAUSE_SECONDS, ATTEMPT_COUNT = 20, 3


def read_status_after_pause():
    with Cluster() as cluster:
        cluster.client.load_value("order", "first")
        cluster.stop_nodes(*cluster.control_names)
        with pause_machines(cluster, ["g0"], PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            old_put = cluster.client.open_raw_request("PUT", "/v1/keys/order", "Content-Length: 3", body=b"old")
        cluster.start_nodes(*cluster.control_names)
        return read_status(old_put)


def check_scenario():
    for _ in range(ATTEMPT_COUNT):  # A slow election can use up the put's remaining time.
        assert_behavior(read_status_after_pause() != 200, f"the put got 200 over {PAUSE_SECONDS} s after its arrival")
    return f"the put was refused in {ATTEMPT_COUNT} attempts"


if __name__ == "__main__":
    run_scenario(check_scenario)
