#!/usr/bin/env python3
"""All nodes are down for a day, which an offset of all clocks emulates. The control nodes start first, with right clocks.
Of two gateways, the one whose clock is 2 minutes behind starts a moment before the right one.

Fails if a key that expired in the downtime still gets 503 from the right gateway after 100 s.
With CERTKV_OMIT_TRIGGER=1, the right gateway starts first.
"""
import os
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

DOWNTIME_SECONDS, GATEWAY_ERROR_SECONDS = 86400, -120
GATEWAY_ORDER = ("g0", "g1") if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else ("g1", "g0")


def check_scenario():
    with Cluster(gateway_count=2, has_clock_offsets=True) as cluster:
        client = cluster.client
        # One key expires every 30 s, from 2 minutes before the end of the downtime.
        first_expiry = int(time.time()) + DOWNTIME_SECONDS - 120
        client.load_pairs([{"key": f"key-{index:02d}", "value": "value", "expiration": first_expiry + 30 * index} for index in range(40)])
        cluster.stop_nodes(*cluster.names)
        cluster.set_clock_offset(DOWNTIME_SECONDS, *cluster.names)
        cluster.set_clock_offset(DOWNTIME_SECONDS + GATEWAY_ERROR_SECONDS, "g1")
        cluster.start_nodes(*cluster.control_names, *cluster.storage_names)
        time.sleep(45)  # Exceeds the election and the delay of 30 s before downtime counts.
        for name in GATEWAY_ORDER:
            cluster.start_nodes(name)
            Client(cluster.port + int(name[1:]), client.token).load_value("permanent", "value")
            time.sleep(2)

        def get_expired_key_status():
            return client.get_key(f"key-{int(time.time() + DOWNTIME_SECONDS - 10 - first_expiry) // 30:02d}").status

        is_expired = wait_until(lambda: get_expired_key_status() == 404, 100)
        list_status = client.send_request("GET", "/v1/keys").status
        require_setup(client.get_key("permanent").status == 200, "the key without an expiry is not readable")
        assert_behavior(is_expired, f"expired keys got no 404 in 100 s; key status={get_expired_key_status()} list status={list_status} problems={cluster.get_status().get('problems')}")
        return "the downtime counted without an operator"


if __name__ == "__main__":
    run_scenario(check_scenario)
