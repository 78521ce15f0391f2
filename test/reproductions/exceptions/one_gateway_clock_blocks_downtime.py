#!/usr/bin/env python3
"""All nodes are down for a day, which an offset of all clocks emulates. One of two gateways starts with a clock that is 2 minutes behind.

Fails if a key that expired in the downtime still gets 503 from the right gateway after 75 s.
With CERTKV_OMIT_TRIGGER=1, both gateways have right clocks.
"""
import os

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

DOWNTIME_SECONDS = 86400
GATEWAY_ERROR_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -120


def check_scenario():
    with Cluster(gateway_count=2, has_clock_offsets=True) as cluster:
        client = cluster.client
        require_setup(client.put_key("key", "value", ttl=3600).status == 200, "the put failed")
        cluster.stop_nodes(*cluster.names)
        cluster.set_clock_offset(DOWNTIME_SECONDS, *cluster.names)
        cluster.set_clock_offset(DOWNTIME_SECONDS + GATEWAY_ERROR_SECONDS, "g1")
        cluster.start_nodes(*cluster.names)
        client.load_value("permanent", "value")
        is_expired = wait_until(lambda: client.get_key("key").status == 404, 75)
        list_status = client.send_request("GET", "/v1/keys").status
        assert_behavior(is_expired, f"the expired key got no 404 in 75 s; list status={list_status} problems={cluster.get_status().get('problems')}")
        return "the downtime counted without an operator"


if __name__ == "__main__":
    run_scenario(check_scenario)
