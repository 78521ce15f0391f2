#!/usr/bin/env python3
"""One Cloudflare SDK client deletes a key repeatedly under the tenant's rate limit, so some calls succeed by a retry after 429.
The limit is then removed, and the same client puts the key and deletes it, in sequence and without any fault.

Fails if such a delete fails. CERTKV_OMIT_TRIGGER=1 sets no rate limit.
Usage: SCRIPT [SECONDS], for which the client repeats the delete once in 10 s between the two phases.
"""
import os
import sys
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
RETRIED_CALL_COUNT, MAX_RETRY_COUNT = 8, 2


def call_like_sdk(client, method, body=None):
    """Returns each attempt's status. Like the SDKs, it repeats after 429 and 5xx, and marks each attempt."""
    statuses = []
    for retry_count in range(MAX_RETRY_COUNT + 1):
        response = client.send_request(method, f"{client.namespace_path}/values/key", body, {"X-Stainless-Retry-Count": str(retry_count)})
        statuses.append(response.status)
        if response.status != 429 and response.status < 500:
            break
        time.sleep(float(response.headers.get("Retry-After", 0.5)))
    return statuses


def set_rate_limit(cluster, requests_per_second):
    cluster.run_command("tenant", "set", "default", "--rate-limit", requests_per_second)


def check_scenario():
    with Cluster() as cluster:
        client, retried_count = cluster.client, 0
        set_rate_limit(cluster, 5 if HAS_TRIGGER else 0)
        for _ in range(1000):
            statuses = call_like_sdk(client, "DELETE")
            require_setup(statuses[-1] == 200, f"a delete of the first phase has {statuses=}")
            if (retried_count := retried_count + (len(statuses) > 1)) == RETRIED_CALL_COUNT:
                break
        require_setup(retried_count == RETRIED_CALL_COUNT or not HAS_TRIGGER, f"only {retried_count} calls were retried")
        set_rate_limit(cluster, 0)
        require_setup(wait_until(lambda: all(client.get_key("other").status == 404 for _ in range(20)), 30), "the rate limit applies after 30 s")
        for _ in range(int(sys.argv[1]) // 10 if sys.argv[1:] else 0):
            time.sleep(10)
            require_setup(call_like_sdk(client, "DELETE") == [200], "a delete between the phases failed")
        require_setup(call_like_sdk(client, "PUT", "value") == [200], "the put failed")
        failures = []
        while (statuses := call_like_sdk(client, "DELETE"))[-1] != 200 and len(failures) < 2 * RETRIED_CALL_COUNT:
            failures.append(statuses)
        assert_behavior(not failures, f"after {retried_count} calls that had succeeded by a retry, {len(failures)} consecutive deletes failed, each with statuses={failures[:1]}")
        return f"{retried_count=}, and the delete succeeded"


if __name__ == "__main__":
    run_scenario(check_scenario)
