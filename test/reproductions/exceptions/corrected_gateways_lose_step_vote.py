#!/usr/bin/env python3
"""Two of five gateways are 3 s behind. All nodes but storage restart: those two with right clocks, a third as before, and
the control nodes and the other two gateways a day ahead. So three of five gateways are right.

Fails if a key with a TTL of an hour gets 404. With CERTKV_OMIT_TRIGGER=1, no gateway was behind.
"""
import os
import time

from cluster import PORT_OFFSETS, Cluster, assert_behavior, run_scenario, wait_until

ERROR_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -3
STEP_SECONDS, TTL_SECONDS, OBSERVATION_SECONDS = 86400, 3600, 50
PORT_OFFSETS["c"] = 6  # The default leaves ports for only two gateways.


def check_scenario():
    with Cluster(gateway_count=5, has_clock_offsets=True) as cluster:
        client, wrong_names = cluster.client, [*cluster.control_names, "g3", "g4"]
        cluster.set_clock_offset(ERROR_SECONDS, "g1", "g2")
        time.sleep(12)  # The leader receives two samples, and logs that the clocks are wrong.
        expiry = time.time() + TTL_SECONDS
        client.load_values({"key": "value"}, expiration_ttl=TTL_SECONDS)
        cluster.kill_nodes(*cluster.control_names, *cluster.gateway_names)
        cluster.set_clock_offset(0, "g1", "g2")
        cluster.set_clock_offset(STEP_SECONDS, *wrong_names)
        cluster.start_exited_nodes()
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
