#!/usr/bin/env python3
"""All nodes are down for 20 s. The only gateway starts with a clock that is 15 s behind; every other clock is right.

Fails if a get of a key that expired 2 s ago still gets 503 a minute after the restart.
With CERTKV_OMIT_TRIGGER=1, every clock is right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario

GATEWAY_ERROR_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -15
DOWNTIME_SECONDS, LIFETIME_SECONDS = 20, 65


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        client.load_value("permanent", "value")
        cluster.stop_nodes(*cluster.names)
        time.sleep(DOWNTIME_SECONDS)
        cluster.set_clock_offset(GATEWAY_ERROR_SECONDS, "g0")
        cluster.start_nodes(*cluster.names)
        client.load_value("permanent", "value")
        expiry = int(time.time()) + LIFETIME_SECONDS
        client.load_values({"key": "value"}, expiration=expiry)
        time.sleep(max(0, expiry + 2 - time.time()))
        status = client.get_key("key").status
        require_setup(client.get_key("permanent").status == 200, "the key without an expiry is unavailable")
        assert_behavior(status == 404, f"the expired key has status={status}; problems={cluster.get_status().get('problems')}")
        return "the expired key got 404"


if __name__ == "__main__":
    run_scenario(check_scenario)
