#!/usr/bin/env python3
"""A tenant with a quota of 1 MiB puts 100 values of 100 KiB in one bulk request.

Fails if it stores over twice its quota. With CERTKV_OMIT_TRIGGER=1, each value has its own request.
"""
import os

from cluster import KIB, MIB, Cluster, assert_behavior, make_values, run_scenario


def check_scenario():
    with Cluster() as cluster:
        client = cluster.create_tenant("limited", quota_bytes=MIB)
        client.load_value("first", "value")
        pairs = [{"key": key, "value": value} for key, value in make_values("key", 100, 100 * KIB).items()]
        for request in [[pair] for pair in pairs] if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else [pairs]:
            client.send_request("PUT", client.namespace_path + "/bulk", request)
        stored_bytes = (len(client.list_keys()) - 1) * 100 * KIB
        assert_behavior(stored_bytes <= 2 * MIB, f"{stored_bytes=} with quota_bytes={MIB}")
        return f"{stored_bytes=}"


if __name__ == "__main__":
    run_scenario(check_scenario)
