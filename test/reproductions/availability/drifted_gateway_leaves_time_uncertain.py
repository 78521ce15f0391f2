#!/usr/bin/env python3
"""The last gateway's clock is 50 s behind, which the leader logs; every other clock is right. The control nodes are down
for 70 s, during which that gateway's clock loses another 4 s.

Fails if lists with expired keys still get 503 after 75 s; downtime must be accepted after 30 s.
With CERTKV_OMIT_TRIGGER=1, the gateway's error is constant. CERTKV_GATEWAY_COUNT=1 tests a cluster's only gateway, 10 s behind.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

DRIFT_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -4
GATEWAY_COUNT = int(os.environ.get("CERTKV_GATEWAY_COUNT", "2"))
GATEWAY_ERROR_SECONDS = -10 if GATEWAY_COUNT == 1 else -50
DOWNTIME_SECONDS, TIMEOUT_SECONDS = 70, 75


def check_scenario():
    with Cluster(gateway_count=GATEWAY_COUNT, has_clock_offsets=True) as cluster:
        client, gateway_name = cluster.client, cluster.gateway_names[-1]
        cluster.set_clock_offset(GATEWAY_ERROR_SECONDS, gateway_name)
        time.sleep(12)  # The leader receives two samples, and logs the clock's error.
        client.load_pairs([{"key": f"key-{index}", "value": "value", "expiration": int(time.time()) + 65 + index} for index in range(300)])
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(DOWNTIME_SECONDS / 2)
        cluster.set_clock_offset(GATEWAY_ERROR_SECONDS + DRIFT_SECONDS, gateway_name)
        time.sleep(DOWNTIME_SECONDS / 2)
        cluster.start_nodes(*cluster.control_names)
        client.load_value("permanent", "value")
        is_listed = wait_until(lambda: client.list_keys() is not None, TIMEOUT_SECONDS)
        require_setup(client.get_key("permanent").status == 200, "the key without an expiry is unavailable")
        assert_behavior(is_listed, f"lists failed for {TIMEOUT_SECONDS} s; problems={cluster.get_status().get('problems')}")
        return "lists succeeded without an operator"


if __name__ == "__main__":
    run_scenario(check_scenario)
