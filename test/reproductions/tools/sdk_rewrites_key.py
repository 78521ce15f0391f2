#!/usr/bin/env python3
"""cloudflare-go puts the key `a/../b`, which it sends as the same bytes as the key `b`.

Fails if the put replaces the value of another key. With CERTKV_OMIT_TRIGGER=1, the caller escapes the key.
"""
import os
import urllib.parse

from cluster import Cluster, assert_behavior, require_setup, run_scenario
from sdk_metadata_shape import put_with_sdk


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_value("b", "original")
        key = urllib.parse.quote("a/../b", safe="") if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else "a/../b"
        result = put_with_sdk(cluster, cluster.client.token, key, {})
        require_setup(result.returncode == 0 or "400 Bad Request" in result.stderr, f"the program failed: {result.stderr[-300:]}")
        assert_behavior(cluster.client.get_key("b").body == b"original", f"the put of {key=} replaced the value of key b")
        return "no other key was replaced"


if __name__ == "__main__":
    run_scenario(check_scenario)
