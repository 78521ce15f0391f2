#!/usr/bin/env python3
"""A tenant with a quota of 1 MiB puts 100 values of 100 KiB in one bulk request, which counts as one put, and then 100 more.

Fails if a request below the quota is refused or stored in part, or if one is stored after the usage has passed the quota by 1%.
With CERTKV_OMIT_TRIGGER=1, each value has its own request.
"""
import os

from cluster import KIB, MIB, Cluster, assert_behavior, make_values, run_scenario


def check_scenario():
    with Cluster() as cluster:
        client = cluster.create_tenant("limited", quota_bytes=MIB)
        client.load_value("first", "value")
        stored_bytes = 0
        for prefix in ("key", "later"):
            pairs = [{"key": key, "value": value} for key, value in make_values(prefix, 100, 100 * KIB).items()]
            for request in [[pair] for pair in pairs] if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else [pairs]:
                status = client.send_request("PUT", client.namespace_path + "/bulk", request).status
                added_bytes = (len(client.list_keys()) - 1) * 100 * KIB - stored_bytes
                # Usage grows by 100 KiB or more, so it is never within 1% of the quota.
                expected = (200, len(request) * 100 * KIB) if stored_bytes < MIB else (403, 0)
                assert_behavior((status, added_bytes) == expected, f"{status=} {added_bytes=} at {stored_bytes=} with quota_bytes={MIB}; {expected=}")
                stored_bytes += added_bytes
        return f"{stored_bytes=}"


if __name__ == "__main__":
    run_scenario(check_scenario)
