#!/usr/bin/env python3
"""An SDK's call whose first attempt committed must not end with a refusal, which means "no effect" (refusals-have-no-effect).

The reply to each first attempt is lost, and the SDK retries. Nobody else writes. The cases are a put with If-None-Match: *,
a put with If-Match, and a put that fills the tenant's quota. CERTKV_OMIT_TRIGGER=1 loses each first attempt instead of its reply.
"""
import os
import time

from cluster import KIB, Cluster, assert_behavior, require_setup, run_scenario

IS_FIRST_ATTEMPT_DELIVERED = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
VALUE = b"v" * 20 * KIB


def run_call(client, key, headers):
    """Returns the status that the SDK's caller sees, and whether the key has VALUE."""
    def send_attempt(retry_count):
        return client.send_request("PUT", f"{client.namespace_path}/values/{key}", VALUE, {"X-Stainless-Retry-Count": str(retry_count), **headers}).status

    if IS_FIRST_ATTEMPT_DELIVERED:
        status = send_attempt(0)
        require_setup(status == 200, f"the first attempt for {key=} has {status=}")
    time.sleep(0.5)
    return send_attempt(1), client.get_key(key).body == VALUE


def check_calls():
    with Cluster() as cluster:
        client, limited_client = cluster.client, cluster.create_tenant("limited", quota_bytes=10 * KIB)
        client.load_value("counter", "0")
        time.sleep(1)  # The gateway learns the quota.
        results = {"if_none_match": run_call(client, "lock", {"If-None-Match": "*"}),
                   "if_match": run_call(client, "counter", {"If-Match": client.get_key("counter").headers["ETag"]}),
                   "quota": run_call(limited_client, "last", {})}
        refused = {name: status for name, (status, is_applied) in results.items() if is_applied and status not in (200, 504)}
        assert_behavior(not refused, f"calls took effect, but ended with statuses={refused}; expected 200 or 504")
        return f"{results=}"


run_scenario(check_calls)
