#!/usr/bin/env python3
"""Every gateway's clock is right. The control nodes' clocks step 1 s forward three times, with a restart after each step.
They then restart 55 s further ahead.

Fails if a key gets 404 over 10 s before its expiry. With CERTKV_OMIT_TRIGGER=1, the three small steps are omitted.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

SMALL_STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 1
STEP_SECONDS, TTL_SECONDS = 55, 50


def check_scenario():
    with Cluster(gateway_count=2, has_clock_offsets=True) as cluster:
        client = cluster.client
        for step_count in (1, 2, 3):
            cluster.set_clock_offset(step_count * SMALL_STEP_SECONDS, *cluster.control_names)
            time.sleep(7)  # The leader commits its time every 5 s.
            cluster.restart_nodes(*cluster.control_names)
            client.load_value("permanent", "value")
            time.sleep(6)
        problems = cluster.get_status().get("problems")
        expiry = time.time() + TTL_SECONDS
        client.load_values({"key": "value"}, expiration_ttl=TTL_SECONDS)
        cluster.kill_nodes(*cluster.control_names)
        cluster.set_clock_offset(3 * SMALL_STEP_SECONDS + STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        client.load_value("permanent", "value")
        require_setup(time.time() < expiry - 25, "the restart took too long")
        is_absent = wait_until(lambda: client.get_key("key").status == 404, 5)
        early_seconds = expiry - time.time()
        assert_behavior(not is_absent or early_seconds < 10, f"the key got 404 {early_seconds:.0f} s before its expiry; "
                                                             f"problems before={problems} after={cluster.get_status().get('problems')}")
        return "the key did not expire early"


if __name__ == "__main__":
    run_scenario(check_scenario)
