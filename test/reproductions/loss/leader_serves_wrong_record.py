#!/usr/bin/env python3
"""A replica has a wrong head with a valid checksum, and becomes the leader before the next scrub.

Fails if a get returns that head. CERTKV_OMIT_TRIGGER=1 leaves the table intact.
"""
import os
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from wrong_records import CORRUPT_MARKER, corrupt_marked_head


def check_scenario():
    with Cluster() as cluster:
        time.sleep(5)  # The preferred leader takes over, as it does again after its restart.
        wrong_name = cluster.get_leaders()[FIRST_INDEX_GROUP]
        corrupt_marked_head(cluster, wrong_name, os.environ.get("CERTKV_OMIT_TRIGGER") == "1")
        require_setup(wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP) == wrong_name, 60) or
                      cluster.elect_leader(FIRST_INDEX_GROUP, wrong_name), f"node={wrong_name} did not become the leader")
        is_served = wait_until(lambda: cluster.client.get_key("marked").headers.get("Content-Type") == CORRUPT_MARKER.decode(), 5)
        assert_behavior(not is_served, f"leader={wrong_name} served content_type={CORRUPT_MARKER}")
        return "no get returned the wrong head"


run_scenario(check_scenario)
