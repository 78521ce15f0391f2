#!/usr/bin/env python3
"""The delayed first attempt of an SDK's put must not replace a write that followed its acknowledged retry.

An earlier, finished call put another value of the same length. Its first attempt got 429 from g0, and its retry succeeded on g1.
CERTKV_OMIT_TRIGGER=1 gives that value a different length.
"""
import os
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

REFUSED_VALUE = "other value" if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else "other"
MAX_RETRY_DELAY_SECONDS = 10


def send_attempt(client, value, retry_count):
    return client.send_request("PUT", f"{client.namespace_path}/values/key", value, {"X-Stainless-Retry-Count": str(retry_count)}).status


def check_later_write():
    with Cluster(gateway_count=2) as cluster:
        client, second_client = cluster.client, Client(cluster.port + 1, cluster.client.token, "default")
        cluster.run_command("tenant", "set", "default", "--rate-limit", 2)
        require_setup(wait_until(lambda: second_client.get_key("key").status == 404, 30), "g1 did not accept the token in 30 s")
        require_setup(any(send_attempt(client, REFUSED_VALUE, 0) == 429 for _ in range(10000)), "no first attempt got 429")
        refusal_time = time.monotonic()
        statuses = [send_attempt(second_client, REFUSED_VALUE, 1)]
        for value, retry_count in (("first", 1), ("later", 0), ("first", 0)):
            time.sleep(1.5)  # The rate limit admits the next request.
            statuses.append(send_attempt(client, value, retry_count))
            require_setup(retry_count == 0 or time.monotonic() - refusal_time < MAX_RETRY_DELAY_SECONDS, "the retry was not answered within 10 s of the 429")
        require_setup(statuses[:3] == [200, 200, 200] and statuses[3] != 429, f"{statuses=}")
        require_setup(wait_until(lambda: second_client.get_key("key").status == 200, 30), "gets failed for 30 s")
        time.sleep(1.5)
        stored = client.get_key("key").body.decode()
        assert_behavior(stored == "later", f"{statuses=} {stored=}; expected stored='later'")
        return f"{statuses=} {stored=}"


run_scenario(check_later_write)
