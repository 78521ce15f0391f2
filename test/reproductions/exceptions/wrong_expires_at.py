#!/usr/bin/env python3
"""A key is put with a TTL of 60 s while the clocks of two of three control nodes are a day ahead.

Fails if the key is listed with an expiry that is over 5 s off. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        client.load_value("other", "value")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.set_clock_offset(86400, "c0", "c1")
        time.sleep(5)
        start = time.time()
        client.load_values({"key": "value"}, expiration_ttl=60)
        end = time.time()
        cluster.set_clock_offset(0, "c0", "c1")
        path = client.namespace_path + "/keys?prefix=key"
        require_setup(wait_until(lambda: client.send_request("GET", path).status == 200, 30), "lists were refused for 30 s")
        expiration = client.send_request("GET", path).parse_json()["result"][0]["expiration"]
        summary = f"a key with a TTL of 60 s reports an expiry {expiration - end:.0f} s after its put"
        assert_behavior(start + 55 <= expiration <= end + 65, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
