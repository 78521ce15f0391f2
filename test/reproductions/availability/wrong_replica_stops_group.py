#!/usr/bin/env python3
"""One of an index group's 3 replicas has a wrong head, and another voter is down. Fails unless, after a scrub,
the other keys are readable, and the wrong head is not served.

The script changes one byte of a head in a stopped follower's table and recomputes the checksums, as a bit flip in memory
before the flush would. CERTKV_OMIT_TRIGGER=1 leaves the table intact. With --all-voters the third voter stays up, and with
--empty-voter it restarts on an empty directory after the scrub. With --wrong-leader the damaged replica leads.
"""
import os
import sys
import time

from cluster import FIRST_INDEX_GROUP, Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until
from wrong_records import MARKER, corrupt_marked_head

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
OBSERVATION_SECONDS = 15


def get_leader(cluster):
    leaders = {}
    require_setup(wait_until(lambda: leaders.update(cluster.get_leaders()) or leaders.get(FIRST_INDEX_GROUP), 60), "the index group has no leader")
    return leaders[FIRST_INDEX_GROUP]


def check_scenario(checks_writes=False):
    with Cluster() as cluster:
        values = make_values("key", 20)
        cluster.client.load_values(values)
        wrong_name = min(set(cluster.control_names) - {get_leader(cluster)})
        corrupt_marked_head(cluster, wrong_name, IS_TRIGGER_OMITTED)
        if "--wrong-leader" in sys.argv:
            cluster.elect_leader(FIRST_INDEX_GROUP, wrong_name)
        third_name = min(set(cluster.control_names) - {wrong_name, get_leader(cluster)})
        if "--all-voters" not in sys.argv:
            cluster.kill_nodes(third_name)
        cluster.client.wait_for_reads(values, OBSERVATION_SECONDS)  # A scrub that the leader starts by itself may already have ended.
        cluster.run_reconciliation()
        time.sleep(5)  # The replicas scan their stores and exchange digests.
        if not IS_TRIGGER_OMITTED and "--all-voters" not in sys.argv:
            require_setup(wait_until(lambda: "differs from that on node" in str(cluster.get_status().get("health")), 30), "the scrub found no wrong replica")
        if "--empty-voter" in sys.argv:
            cluster.remove_data_directory(third_name)
            cluster.start_nodes(third_name)
            time.sleep(5)
        read_counts = cluster.client.wait_for_reads(values, OBSERVATION_SECONDS)
        assert_behavior(are_all_correct(read_counts), f"{OBSERVATION_SECONDS} s after the scrub, with a majority of the voters running: reads={read_counts}; "
                        f"health={cluster.get_status().get('health')}")
        marked = cluster.client.get_key("marked")
        is_intact = marked.status == 200 and marked.headers["Content-Type"] == MARKER.decode()
        assert_behavior(is_intact or marked.status == 503, f"key=marked has status={marked.status} headers={dict(marked.headers)}")
        if checks_writes:
            cluster.client.assert_writable("after the scrub, with a majority of the voters running")
        return f"the group serves its keys after the scrub; key=marked has status={marked.status}; leader={get_leader(cluster)} {wrong_name=}"


if __name__ == "__main__":
    run_scenario(check_scenario)
