#!/usr/bin/env python3
"""c0 to c3 start on disk snapshots that lack the last 30 puts. The paused c4 resumes, and the groups halt.

The operator gives up the history of c4 in the manual's second way: c4 restarts on its backup, which the other history contains.
Fails if a version of the discarded history is issued again, and a put that is conditional on it replaces another value.
With CERTKV_OMIT_TRIGGER=1, the operator gives up the same history with `declare-lost`.
With CERTKV_EMPTY_WITNESS=1, c4 restarts with an empty directory, as after the loss of its disk.
"""
import os
import signal
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
ROLLED_BACK_NAMES, WITNESS_NAME = ("c0", "c1", "c2", "c3"), "c4"


def get_health(cluster):
    response = cluster.admin.send_request("GET", "/v1/admin/status")
    return response.parse_json()["health"] if response.status == 200 else {}


def put_value(cluster, value):
    """Returns the ETag of the acknowledged put."""
    deadline = time.monotonic() + 30
    while (response := cluster.client.put_key("key", value)).status != 200:
        require_setup(time.monotonic() < deadline, f"{value=} was refused for 30 s: {get_health(cluster)}")
        if "accept-rollback" in str(get_health(cluster)):  # The storage nodes witness the lost puts.
            cluster.run_command("group", "accept-rollback", "--yes", check=False)
        time.sleep(0.2)
    return response.headers["ETag"]


def check_scenario():
    with Cluster(control_count=5) as cluster:
        time.sleep(5)
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "backup")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGCONT)
        discarded_tags = [put_value(cluster, f"discarded-{index}") for index in range(30)]
        time.sleep(0.5)
        cluster.kill_nodes(*ROLLED_BACK_NAMES)
        cluster.signal_node(WITNESS_NAME, signal.SIGSTOP)
        for name in ROLLED_BACK_NAMES:
            cluster.restore_data_directory(name, "backup")
        cluster.kill_nodes(*cluster.gateway_names)  # A gateway that remembers its puts reports the rollback.
        cluster.start_nodes(*ROLLED_BACK_NAMES, *cluster.gateway_names)
        time.sleep(5)
        cluster.signal_node(WITNESS_NAME, signal.SIGCONT)
        require_setup(wait_until(lambda: "group 2 has halted" in str(get_health(cluster)), 20), "group 2 did not halt in 20 s")

        cluster.kill_nodes(WITNESS_NAME)
        if IS_TRIGGER_OMITTED:
            cluster.declare_lost(WITNESS_NAME)
        else:
            cluster.restore_data_directory(WITNESS_NAME, "backup")
            if os.environ.get("CERTKV_EMPTY_WITNESS") == "1":
                cluster.remove_data_directory(WITNESS_NAME)
            cluster.start_nodes(WITNESS_NAME)
        for index in range(100):
            if (tag := put_value(cluster, f"later-{index}")) in discarded_tags:
                break
        stale_tag = tag if tag in discarded_tags else discarded_tags[-1]
        status = cluster.client.put_key("key", "conditional", {"If-Match": stale_tag}).status
        summary = (f"later-{index} has ETag={tag}; a put with If-Match={stale_tag}, of discarded-{discarded_tags.index(stale_tag)}, "
                   f"has {status=}; expected 412; health={str(get_health(cluster))[:300]}")
        assert_behavior(status == 412, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
