#!/usr/bin/env python3
"""The virtual machines of all control nodes are paused for 4 s, between two of the gateway's clock samples, and their wall
clocks do not step. A TTL of 1 s ends meanwhile. A sample may fall into the pause, so the script makes up to 8 attempts.

Fails if the key gets 200 after the pause.
"""
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, pause_machines

PAUSE_SECONDS, TTL_SECONDS, ATTEMPT_COUNT = 4, 1, 8


def read_status_after_pause():
    with Cluster() as cluster:
        cluster.restart_nodes("g0")  # It sends a sample now, and the next one after 5 s.
        is_stored = wait_until(lambda: cluster.client.put_key("session", "value", ttl=TTL_SECONDS).status == 200, 30)
        require_setup(is_stored, "the put failed for 30 s")
        with pause_machines(cluster, cluster.control_names, PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            pass
        # The gateway refuses requests until it has confirmed its tokens again.
        end_time = time.monotonic() + 5
        while (status := cluster.client.get_key("session").status) == 503 and time.monotonic() < end_time:
            time.sleep(0.01)
        return status


def check_scenario():
    for _ in range(ATTEMPT_COUNT):
        assert_behavior(read_status_after_pause() != 200, f"the key got 200 at least {PAUSE_SECONDS - TTL_SECONDS} s after its expiry")
    return f"the expired key did not get 200 in {ATTEMPT_COUNT} attempts"


if __name__ == "__main__":
    run_scenario(check_scenario)
