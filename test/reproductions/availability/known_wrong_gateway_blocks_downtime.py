#!/usr/bin/env python3
"""One of two gateways has a clock that is 50 s behind while the cluster runs; every other clock is right.
The control nodes are down for 70 s.

Fails if lists with expired keys still get 503 after 90 s; downtime must be accepted after 30 s.
With CERTKV_OMIT_TRIGGER=1, every clock is right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

GATEWAY_ERROR_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -50
DOWNTIME_SECONDS, TIMEOUT_SECONDS = 70, 90


def check_scenario():
    with Cluster(gateway_count=2, has_clock_offsets=True) as cluster:
        client = cluster.client
        cluster.set_clock_offset(GATEWAY_ERROR_SECONDS, "g1")
        time.sleep(12)  # The leader receives two samples, and logs that the clock is wrong.
        # The group's time lags by the downtime, so some key must always have expired within that lag.
        client.load_pairs([{"key": f"key-{index}", "value": "value", "expiration": int(time.time()) + 65 + 10 * index} for index in range(30)])
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(DOWNTIME_SECONDS)
        cluster.start_nodes(*cluster.control_names)
        client.load_value("permanent", "value")
        is_listed = wait_until(lambda: client.list_keys() is not None, TIMEOUT_SECONDS)
        require_setup(client.get_key("permanent").status == 200, "the key without an expiry is unavailable")
        assert_behavior(is_listed, f"lists failed for {TIMEOUT_SECONDS} s; problems={cluster.get_status().get('problems')}")
        return "lists succeeded without an operator"


if __name__ == "__main__":
    run_scenario(check_scenario)
