#!/usr/bin/env python3
"""All nodes start with default flags under an RLIMIT_DATA of 1 GiB. A client then puts and gets 1.5 GiB, which fills the caches.

Fails if a node exits. With CERTKV_OMIT_TRIGGER=1, there is no limit.
"""
import os
import resource

from cluster import KIB, Cluster, assert_behavior, map_parallel, run_scenario

LIMIT_BYTES = 1 << 30
VALUE_BYTES = 96 * KIB


def check_scenario():
    with Cluster() as cluster:
        cluster.stop_nodes(*cluster.names)
        original = resource.getrlimit(resource.RLIMIT_DATA)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            resource.setrlimit(resource.RLIMIT_DATA, (LIMIT_BYTES, original[1]))
        cluster.start_nodes(*cluster.names)
        resource.setrlimit(resource.RLIMIT_DATA, original)

        def assert_running():
            exited_names = [name for name in cluster.names if not cluster.is_running(name)]
            assert_behavior(not exited_names, f"{exited_names=}")

        def is_stored(index):
            value = os.urandom(VALUE_BYTES)
            return cluster.client.put_key(f"key-{index}", value).status == 200 and cluster.client.get_key(f"key-{index}").body == value

        is_healthy = cluster.wait_until_healthy(30)
        assert_running()
        results = map_parallel(is_stored, range(3 * LIMIT_BYTES // 2 // VALUE_BYTES), 8)
        assert_running()
        assert_behavior(is_healthy and all(results), f"{is_healthy=}, and {results.count(False)} values were not returned")
        return f"the nodes served {len(results)} values"


run_scenario(check_scenario)
