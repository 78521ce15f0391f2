#!/usr/bin/env python3
"""An SDK's retry must not undo a later write if the call has an Idempotency-Key, as docs/workers-kv.md advises.

A put and a delete commit, and their replies are lost. Another client then writes both keys. With the SDKs' defaults, the
last retry follows two timeouts of 60 s; this script sends it after 95 s, so it takes about 100 s.
CERTKV_OMIT_TRIGGER=1 omits the Idempotency-Key.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario

HAS_IDEMPOTENCY_KEY = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
RETRY_DELAY_SECONDS = 95


def send_attempts(client, retry_count):
    headers = {"X-Stainless-Retry-Count": str(retry_count), **({"Idempotency-Key": "call"} if HAS_IDEMPOTENCY_KEY else {})}
    return [client.send_request("PUT", f"{client.namespace_path}/values/put", "first", headers).status,
            client.send_request("DELETE", f"{client.namespace_path}/values/deleted", None, headers).status]


def check_later_writes():
    with Cluster() as cluster:
        client = cluster.client
        client.load_value("deleted", "first")
        statuses = send_attempts(client, 0)
        require_setup(statuses == [200, 200], f"the first attempts have {statuses=}")
        for key in ("put", "deleted"):
            client.load_value(key, "later")
        time.sleep(RETRY_DELAY_SECONDS)
        retry_statuses = send_attempts(client, 2)
        read_counts = client.wait_for_reads({"put": "later", "deleted": "later"})
        assert_behavior(read_counts == {"correct": 2}, f"{retry_statuses=} {read_counts=}; expected both later values")
        return f"{retry_statuses=} {read_counts=}"


run_scenario(check_later_writes)
