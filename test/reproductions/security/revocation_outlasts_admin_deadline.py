#!/usr/bin/env python3
"""The index group has no majority, the storage nodes are paused, and the root leader is killed just before a revocation.

Fails unless the response is 504 revocation_unconfirmed, which says that the revocation is committed.
With CERTKV_OMIT_TRIGGER=1, the root leader keeps running.
"""
import os
import signal

from cluster import FIRST_INDEX_GROUP, ROOT_GROUP, Cluster, assert_behavior, require_setup, run_scenario


def check_scenario():
    with Cluster(control_count=6) as cluster:
        token = cluster.admin.send_request("POST", "/v1/admin/tenants/default/tokens", {}).parse_json()
        voters = {group["id"]: group["voters"] for group in cluster.get_status()["groups"]}
        leader = cluster.get_leaders()[ROOT_GROUP]
        while leader not in voters[FIRST_INDEX_GROUP]:
            cluster.restart_nodes(leader)
            cluster.require_healthy()
            leader = cluster.get_leaders()[ROOT_GROUP]
        others = sorted((name for name in voters[FIRST_INDEX_GROUP] if name != leader), key=lambda name: name in voters[ROOT_GROUP])
        require_setup(others[0] not in voters[ROOT_GROUP], f"{voters=}; expected an index voter outside the root group")
        cluster.kill_nodes(*others[:2])
        for name in cluster.storage_names:
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.kill_nodes(others[2] if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else leader)
        response = cluster.admin.send_request("DELETE", f"/v1/admin/tenants/default/tokens/{token['id']}")
        summary = f"status={response.status} after {response.seconds:.1f} s: {response.body[:160]}"
        require_setup(response.status != 503, summary)
        assert_behavior(b"revocation_unconfirmed" in response.body, summary)
        return summary


run_scenario(check_scenario)
