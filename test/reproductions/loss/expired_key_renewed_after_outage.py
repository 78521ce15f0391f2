#!/usr/bin/env python3
"""A key must be absent from its expires_at on, and a renewal must not revive it, also right after an outage.

Trigger: all control nodes are down for 65 s. With CERTKV_OMIT_TRIGGER=1 they are down for 40 s.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario

OUTAGE_SECONDS = 40 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 65
DELAY_SECONDS = 0.5


def check_expiry():
    with Cluster() as cluster:
        client = cluster.client
        client.assert_writable("before the outage")
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_nodes(*cluster.control_names)
        client.assert_writable("after the restart")
        expires_at = int(time.time()) + 4
        require_setup(client.put_key("lease", "value", expires_at=expires_at).status == 200, "the put with expires_at failed")
        time.sleep(max(0, expires_at + DELAY_SECONDS - time.time()))
        statuses = {"get": client.get_key("lease").status, "renewal": client.send_key_request("PATCH", "lease", ttl=3600).status}
        time.sleep(3)
        statuses["later get"] = client.get_key("lease").status
        assert_behavior(200 not in statuses.values(), f"{DELAY_SECONDS} s after expires_at, statuses={statuses}; expected 404 or 503")
        return f"statuses={statuses}"


run_scenario(check_expiry)
