#!/usr/bin/env python3
"""cloudflare-go puts the key `a/../b`, and with an admin token a key that leads into another namespace.

Fails if a put replaces the value of another key. With CERTKV_OMIT_TRIGGER=1, the caller escapes the keys.
"""
import os
import urllib.parse

from cluster import Cluster, assert_behavior, require_setup, run_scenario
from sdk_metadata_shape import put_with_sdk


def check_scenario():
    with Cluster() as cluster:
        clients = [cluster.client, cluster.create_tenant("other")]
        for client, token, key in zip(clients, [cluster.client.token, cluster.admin.token], ["a/../b", "../../other/values/b"]):
            client.load_value("b", "original")
            result = put_with_sdk(cluster, token, urllib.parse.quote(key, safe="") if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else key, {})
            require_setup(result.returncode == 0 or "400 Bad Request" in result.stderr, f"the program failed: {result.stderr[-300:]}")
        changed_tenants = [client.tenant_name for client in clients if client.get_key("b").body == b"value"]
        assert_behavior(not changed_tenants, f"key b was replaced in {changed_tenants=}")
        return "no other key was replaced"


if __name__ == "__main__":
    run_scenario(check_scenario)
