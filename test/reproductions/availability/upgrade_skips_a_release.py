#!/usr/bin/env python3
"""In a running cluster of CERTKV_77EB4B2_BINARY, one node of each role in turn starts with this release.

Fails unless each names the missing upgrade step, the others keep serving, and that step then leads to a healthy cluster of
this release with every value. The step uses CERTKV_33871786_BINARY.
"""
import os

from cluster import Cluster, assert_behavior, get_binary, make_values, require_setup, run_scenario, wait_until

MISSING_STEP = "upgrade every node to release 33871786 first"


def restart_with_binary(cluster, binary, *names):
    cluster.binary = binary
    for name in names:
        cluster.restart_nodes(name)
        is_healthy = cluster.wait_until_healthy(60)
        assert_behavior(is_healthy, f"after the restart of {name} with {binary=}: health={(cluster.get_status() or {}).get('health')}")


def check_scenario():
    oldest_binary, previous_binary = os.environ.get("CERTKV_77EB4B2_BINARY"), os.environ.get("CERTKV_33871786_BINARY")
    require_setup(oldest_binary and previous_binary, "set CERTKV_77EB4B2_BINARY and CERTKV_33871786_BINARY to builds of those releases")
    cluster, values = Cluster(), make_values("key", 20)
    cluster.binary = oldest_binary
    with cluster:
        cluster.client.load_values(values)
        for name in ("c0", "s0", "g0"):
            cluster.binary = get_binary()
            cluster.restart_nodes(name)
            is_named = wait_until(lambda name=name: MISSING_STEP in cluster.read_file(f"{name}.stderr"), 40)
            assert_behavior(is_named, f"{name} does not name the missing step: {cluster.get_last_log_line(name)}")
            if name != "g0":
                cluster.client.assert_writable(f"while {name} is refused")
            restart_with_binary(cluster, previous_binary, name)
        restart_with_binary(cluster, previous_binary, "c1", "c2", "s1", "s2")
        restart_with_binary(cluster, get_binary(), *cluster.names)
        cluster.client.assert_readable(values, "after the upgrade")
        return "each node named the missing step, which led to a healthy cluster"


run_scenario(check_scenario)
