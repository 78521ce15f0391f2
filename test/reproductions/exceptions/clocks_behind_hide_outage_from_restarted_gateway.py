#!/usr/bin/env python3
"""The control nodes and the gateway are down for 30 s, and only the storage nodes keep running. The control nodes start
with clocks that are 25 s behind.

Fails if a key whose TTL of 20 s ended during the outage gets 200, or no 404 after the correction of the clocks.
"""
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS, OUTAGE_SECONDS, TTL_SECONDS = -25, 30, 20


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client, names = cluster.client, cluster.control_names + cluster.gateway_names
        time.sleep(6)  # The gateway reports its clock every 5 s.
        client.load_value("key", "value")
        require_setup(client.put_key("key", "value", ttl=TTL_SECONDS).status == 200, "the put with a TTL failed")
        cluster.kill_nodes(*names)
        time.sleep(OUTAGE_SECONDS)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*names)
        client.load_value("probe", "value")
        assert_behavior(not wait_until(lambda: client.get_key("key").status == 200, 5), "the expired key has status=200; expected 404 or 503")
        cluster.set_clock_offset(0, *cluster.control_names)
        assert_behavior(wait_until(lambda: client.get_key("key").status == 404, 60), "the expired key got no 404 within 60 s of the correction")
        return "the expired key never got 200"


run_scenario(check_scenario)
