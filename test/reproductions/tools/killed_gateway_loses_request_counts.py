#!/usr/bin/env python3
"""A gateway is killed just after it has served a tenant's gets. It has a runtime directory, as under deploy/certkv-gateway@.service.

Fails if the tenant's total lacks some of them 30 s later. With CERTKV_OMIT_TRIGGER=1, the gateway keeps running.
"""
import os
import tempfile

from cluster import Cluster, assert_behavior, run_scenario, wait_until


def get_read_count(cluster):
    (usage,) = cluster.admin.send_request("GET", "/v1/admin/usage").parse_json()["tenants"]
    return usage["requests"]["read_count"]


def check_read_count():
    with Cluster() as cluster:
        cluster.client.load_value("key", "value")
        served_count = sum(cluster.client.get_key("key").status == 200 for _ in range(500))
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.clear_gateway_cache()
        cluster.require_healthy()
        is_counted = wait_until(lambda: get_read_count(cluster) == served_count, 30)
        assert_behavior(is_counted, f"read_count={get_read_count(cluster)}; expected {served_count}")
        return f"read_count={served_count}"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as os.environ["RUNTIME_DIRECTORY"]:
        run_scenario(check_read_count)
