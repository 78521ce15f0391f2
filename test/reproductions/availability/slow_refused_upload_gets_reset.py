#!/usr/bin/env python3
"""A tenant above its quota uploads a value steadily for 40 s, and reads the response only afterwards.

Fails if the connection is reset before the client has read the 403. With CERTKV_OMIT_TRIGGER=1, the upload takes 4 s.
"""
import http.client
import os
import time

from cluster import KIB, Cluster, assert_behavior, require_setup, run_scenario, wait_until

BLOCK_COUNT = 8 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 80
BLOCK = bytes(16 * KIB)


def generate_blocks():
    for _ in range(BLOCK_COUNT):
        time.sleep(0.5)
        yield BLOCK


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_value("key", BLOCK)
        require_setup(cluster.admin.send_request("PATCH", "/v1/admin/tenants/default", {"quota_bytes": 1}).status == 200, "the quota was not set")
        require_setup(wait_until(lambda: cluster.client.put_key("other", "value").status == 403, 60), "the quota is not enforced after 60 s")
        connection = http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=30)
        headers = {"Authorization": f"Bearer {cluster.client.token}", "Content-Length": str(BLOCK_COUNT * len(BLOCK))}
        try:
            connection.request("PUT", "/v1/keys/large", generate_blocks(), headers)
            outcome = connection.getresponse().status
        except OSError as error:
            outcome = repr(error)
        assert_behavior(outcome == 403, f"{outcome=}; expected 403")
        return "the upload got 403"


run_scenario(check_scenario)
