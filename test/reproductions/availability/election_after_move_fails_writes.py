#!/usr/bin/env python3
"""A tenant's range moves, and the new group's leader dies with the next put unread. The put has the deadline from before the move,
as the Go and TypeScript clients send it, so none of its attempts can take effect.

Fails unless it gets 409 deadline_expired, after which a client takes a new deadline. After 504 it reports an unknown outcome instead.
CERTKV_OMIT_TRIGGER=1 takes the deadline after the move, and the put succeeds.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

SOURCE_GROUP, TARGET_GROUP = 2, 3


def fetch_deadline(client):
    client.load_value("other", "value")
    return client.get_key("other", {"X-Renew-Deadline": "1"}).headers["X-Write-Deadline"]


def check_scenario():
    with Cluster(index_group_count=2) as cluster, ThreadPoolExecutor() as pool:
        client = cluster.client
        cluster.move_tenant("default", SOURCE_GROUP)
        old_deadline = fetch_deadline(client)
        cluster.move_tenant("default", TARGET_GROUP)
        new_deadline = fetch_deadline(client)
        deadline = new_deadline if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else old_deadline
        require_setup(wait_until(lambda: cluster.get_leaders().get(TARGET_GROUP), 30), f"group {TARGET_GROUP} has no leader")
        leader = cluster.get_leaders()[TARGET_GROUP]
        cluster.signal_node(leader, signal.SIGSTOP)
        time.sleep(0.05)
        put = pool.submit(client.put_key, "key", "value", {"Idempotency-Key": "call", "X-Write-Deadline": deadline})
        time.sleep(0.2)
        cluster.kill_nodes(leader)
        response = put.result()
        description = f"the put has status={response.status} after {response.seconds:.1f} s, body={response.body[:250]}"
        require_setup(response.seconds < 8, f"the election was too slow: {description}")
        assert_behavior(response.status in (200, 409), description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
