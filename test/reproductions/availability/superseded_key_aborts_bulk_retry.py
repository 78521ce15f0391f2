#!/usr/bin/env python3
"""An SDK's retry of a bulk put, whose first attempt never arrived, must write the keys that no one else has written.

Trigger: one of its 3,000 keys recently had the same value, and then another. CERTKV_OMIT_TRIGGER=1 omits the other value.
"""
import os

from cluster import Cluster, assert_behavior, require_setup, run_scenario

EARLIER_VALUES = ["on"] if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else ["on", "off"]
KEY_COUNT, RETRY_HEADER = 3000, "X-Stainless-Retry-Count"


def check_bulk_retry():
    with Cluster() as cluster:
        client = cluster.client
        for value in EARLIER_VALUES:
            require_setup(client.send_request("PUT", client.namespace_path + "/bulk", [{"key": "key-0", "value": value}], {RETRY_HEADER: "0"}).status == 200, "a put failed")
        pairs = [{"key": f"key-{index}", "value": "on"} for index in range(KEY_COUNT)]
        statuses = [client.send_request("PUT", client.namespace_path + "/bulk", pairs, {RETRY_HEADER: retry_count}).status for retry_count in "12"]
        key_count = len(client.list_keys())
        assert_behavior(key_count == KEY_COUNT, f"the retries have statuses={statuses}, and key_count={key_count}; expected {KEY_COUNT}")
        return f"statuses={statuses} key_count={key_count}"


run_scenario(check_bulk_retry)
