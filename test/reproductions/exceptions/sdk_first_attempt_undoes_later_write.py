#!/usr/bin/env python3
"""One call of a Cloudflare SDK must not take effect twice. The requests have the header that cloudflare 7.3.0 (npm) sends.

Default: the first attempt of a put is delayed. Its retry is acknowledged, another put follows, and the first attempt arrives.
Variant `rename`: the reply to the rename of a namespace is lost, another rename follows, and the retry arrives.
CERTKV_OMIT_TRIGGER=1 sends both attempts in order, before the later write.
"""
import os
import sys

from cluster import Cluster, assert_behavior, require_setup, run_scenario

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
IS_RENAME = sys.argv[1:] == ["rename"]


def check_later_write():
    with Cluster() as cluster:
        client = cluster.admin if IS_RENAME else cluster.client
        path = cluster.client.namespace_path + ("" if IS_RENAME else "/values/key")
        attempts = [("first", 0), ("later", 0), ("first", 1)] if IS_RENAME else [("first", 1), ("later", 0), ("first", 0)]
        statuses = [client.send_request("PUT", path, {"title": value} if IS_RENAME else value, {"X-Stainless-Retry-Count": str(retry_count)}).status
                    for value, retry_count in (sorted(attempts) if IS_TRIGGER_OMITTED else attempts)]
        require_setup(statuses[:2] == [200, 200], f"statuses={statuses}")
        response = client.send_request("GET", path)
        stored = response.parse_json()["result"]["title"] if IS_RENAME else response.body.decode()
        assert_behavior(stored == "later", f"statuses={statuses} stored={stored}; expected stored=later")
        return f"statuses={statuses} stored={stored}"


run_scenario(check_later_write)
