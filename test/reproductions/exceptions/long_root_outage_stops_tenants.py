#!/usr/bin/env python3
"""Three voters of the root group are killed, while the only index group keeps its majority.

The gateway receives the same messages as in partitioned_gateway_accepts_revoked_token, so a fix of that bug must
pass this script too. Fails if puts stop within 75 s. With CERTKV_OMIT_TRIGGER=1, no node is killed.
"""
import os
import time

from cluster import FIRST_INDEX_GROUP, ROOT_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until

OUTAGE_SECONDS = 75


def check_scenario():
    with Cluster(control_count=6) as cluster:
        voters = {group["id"]: group["voters"] for group in cluster.get_status()["groups"]}
        root_majority = sorted(voters[ROOT_GROUP], key=lambda name: name in voters[FIRST_INDEX_GROUP])[:3]
        require_setup(root_majority[0] not in voters[FIRST_INDEX_GROUP], f"{voters=}; expected a root voter outside the index group")
        cluster.client.load_value("key", "value")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.kill_nodes(*root_majority)
        start = time.monotonic()
        while (elapsed_seconds := time.monotonic() - start) < OUTAGE_SECONDS:
            is_served = wait_until(lambda: cluster.client.put_key("key", "value").status == 200, 20)
            assert_behavior(is_served, f"puts stopped after {elapsed_seconds:.0f} s: {cluster.client.put_key('key', 'value').body[:160]}")
            time.sleep(1)
        return f"puts continued for {OUTAGE_SECONDS} s"


run_scenario(check_scenario)
