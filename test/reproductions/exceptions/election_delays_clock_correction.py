#!/usr/bin/env python3
"""The control nodes are down for 25 s, and start with clocks that are an hour behind. The leader restarts, and the clocks are corrected.

Fails if, 60 s later and with every clock right, the status names a clock or an expired key gets 503.
With CERTKV_OMIT_TRIGGER=1, the leader does not restart.
"""
import os
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS, OUTAGE_SECONDS = -3600, 25


def list_clock_problems(cluster):
    return [problem[:110] for problem in cluster.get_status().get("problems") or [] if "clock" in problem]


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        client.load_value("permanent", "value")
        require_setup(wait_until(lambda: "stepped by" in str(cluster.get_status()), 30), "the status names no step after 30 s")
        time.sleep(3)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            require_setup(wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP), 30), "the group has no leader after 30 s")
            cluster.restart_nodes(cluster.get_leaders()[FIRST_INDEX_GROUP])
            client.load_value("permanent", "value")
        time.sleep(6)
        cluster.set_clock_offset(0, *cluster.control_names)
        time.sleep(60)
        require_setup(client.put_key("key", "value", expires_at=int(time.time()) + 3).status == 200, "the put failed")
        time.sleep(6)
        status, problems = client.get_key("key").status, list_clock_problems(cluster)
        assert_behavior(status == 404 and not problems, f"60 s after the correction, an expired key has status={status} and problems={problems}; expected 404 and none")
        return "the correction ended the effect of the wrong clocks"


if __name__ == "__main__":
    run_scenario(check_scenario)
