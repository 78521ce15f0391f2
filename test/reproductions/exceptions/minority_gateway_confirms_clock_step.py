#!/usr/bin/env python3
"""Two of three gateways have right clocks throughout. The control nodes and the third gateway share a bad time source:
it steps 1 s forward three times, with a restart of the control nodes after each step, and then a day forward during a restart.

Fails if a key with a TTL of an hour gets 404, which it still does after the clocks are corrected.
With CERTKV_OMIT_TRIGGER=1, the three small steps are omitted.
"""
import os
import time

from cluster import PORT_OFFSETS, Cluster, assert_behavior, run_scenario, wait_until

SMALL_STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 1
STEP_SECONDS, TTL_SECONDS, OBSERVATION_SECONDS = 86400, 3600, 50
PORT_OFFSETS["c"] = 4  # The default leaves ports for only two gateways.


def check_scenario():
    with Cluster(gateway_count=3, has_clock_offsets=True) as cluster:
        client, wrong_names = cluster.client, [*cluster.control_names, "g2"]
        for step_count in (1, 2, 3):
            cluster.set_clock_offset(step_count * SMALL_STEP_SECONDS, *wrong_names)
            time.sleep(7)  # The leader commits its time every 5 s.
            cluster.restart_nodes(*cluster.control_names)
            client.load_value("permanent", "value")
            time.sleep(6)
        expiry = time.time() + TTL_SECONDS
        client.load_values({"key": "value"}, expiration_ttl=TTL_SECONDS)
        cluster.kill_nodes(*wrong_names)
        cluster.set_clock_offset(STEP_SECONDS, *wrong_names)
        cluster.start_nodes(*wrong_names)
        client.load_value("permanent", "value")
        is_absent = wait_until(lambda: client.get_key("key").status == 404, OBSERVATION_SECONDS)
        early_seconds = expiry - time.time()
        cluster.set_clock_offset(0, *wrong_names)
        wait_until(lambda: client.get_key("key").status == 200, 20)
        corrected_status = client.get_key("key").status
        assert_behavior(not is_absent, f"the key got 404 {early_seconds:.0f} s before its expiry; after the correction it has status={corrected_status}")
        return f"the key did not expire early; after the correction it has status={corrected_status}"


if __name__ == "__main__":
    run_scenario(check_scenario)
