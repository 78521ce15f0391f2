#!/usr/bin/env python3
"""One of 2 gateways has a wall clock that is a day ahead, and creates a scoped token with a TTL of 2 s.

Fails if a gateway accepts the token 5 s later. With CERTKV_OMIT_TRIGGER=1, every clock is right.
"""
import os
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario


def check_scenario():
    with Cluster(gateway_count=2, has_clock_offsets=True) as cluster:
        cluster.client.load_value("key", "value")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.set_clock_offset(24 * 3600, "g0")
        response = cluster.client.send_request("POST", "/v1/tokens", {"key": "key", "operations": ["read"], "ttl": 2})
        require_setup(response.status in (200, 503), f"the creation has status={response.status} body={response.body[:200]}")
        if response.status == 503:
            return "the creation is refused"
        time.sleep(5)
        token = response.parse_json()["token"]
        statuses = [Client(cluster.port + index, token).get_key("key").status for index in range(2)]
        assert_behavior(200 not in statuses, f"5 s after the creation with ttl=2, the gateways answer statuses={statuses}")
        return f"statuses={statuses}"


run_scenario(check_scenario)
