#!/usr/bin/env python3
"""Every clock is right. A group's leader is killed and its followers are paused for 25 s. Two of three gateways end during the pause.

Fails if a key that expired in the outage gets 503 once other keys are readable, or the status reports clocks.
With CERTKV_OMIT_TRIGGER=1, those gateways end before the pause.
"""
import os
import signal
import time

from cluster import FIRST_INDEX_GROUP, PORT_OFFSETS, Cluster, assert_behavior, require_setup, run_scenario

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
PORT_OFFSETS["c"] = 4  # The default leaves ports for only two gateways.


def check_scenario():
    with Cluster(gateway_count=3) as cluster:
        client = cluster.client
        time.sleep(6)  # Every gateway has connected to every control node.
        if IS_TRIGGER_OMITTED:
            cluster.kill_nodes("g1", "g2")
        client.load_values({"key": "value"}, expiration_ttl=18)
        leader = cluster.get_leaders().get(FIRST_INDEX_GROUP)
        require_setup(leader, "the index group has no leader")
        followers = [name for name in cluster.control_names if name != leader]
        for name in followers:
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.kill_nodes(leader)
        time.sleep(6)  # A sample of each gateway waits in the followers' sockets.
        cluster.kill_nodes("g1", "g2")
        time.sleep(19)
        for name in followers:
            cluster.signal_node(name, signal.SIGCONT)
        client.load_value("permanent", "value")
        status = client.get_key("key").status
        problems = [problem[:100] for problem in cluster.get_status().get("problems") or [] if "clock" in problem]
        assert_behavior(status == 404 and not problems, f"the expired key has status={status}; problems={problems}")
        return "the expired key got 404, and the status reports no clock"


if __name__ == "__main__":
    run_scenario(check_scenario)
