#!/usr/bin/env python3
"""The control nodes start on older disks at the first start after the upgrade from 0.1.0. The storage nodes have their newest disks.

Fails if a get has a wrong answer or storage nodes delete bodies. With CERTKV_OMIT_TRIGGER=1 the upgrade precedes the later puts.
CERTKV_33F4980_BINARY must name a build of 33f4980.
"""
import os
import shutil
import time

from cluster import Cluster, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
BODY_COUNT = 600


def check_scenario():
    previous_binary = shutil.which(os.environ.get("CERTKV_33F4980_BINARY", ""))
    require_setup(previous_binary, "expected a build of 33f4980 in CERTKV_33F4980_BINARY")
    cluster = Cluster()
    current_binary, cluster.binary = cluster.binary, os.path.abspath(previous_binary)
    with cluster:
        values = make_values("early", 300)
        cluster.client.load_values(values)
        cluster.stop_nodes(*cluster.names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "older")
        if not HAS_TRIGGER:
            cluster.binary = current_binary
        cluster.start_nodes(*cluster.names)
        cluster.require_healthy()
        later_values = make_values("early", 100) | make_values("late", 300)
        cluster.client.load_values(later_values)
        # The rollback must lose a fence, or docs/guarantees.md excepts it.
        require_setup(cluster.run_reconciliation() == 200, "the reconciliation failed")
        time.sleep(15)
        require_setup(set(cluster.count_bodies().values()) == {BODY_COUNT}, f"body_counts={cluster.count_bodies()}")
        cluster.stop_nodes(*cluster.names)

        cluster.binary = current_binary
        for name in cluster.control_names:
            cluster.restore_data_directory(name, "older")
        cluster.start_nodes(*cluster.names)
        read_counts = cluster.client.wait_for_reads(values | later_values, 20)
        wait_until(lambda: max(cluster.count_bodies().values(), default=BODY_COUNT) <= len(values), 30)
        body_counts = cluster.count_bodies()
        assert_behavior(not has_wrong_answer(read_counts) and min(body_counts.values()) >= BODY_COUNT,
                        f"read_counts={read_counts} body_counts={body_counts} of {BODY_COUNT} health={cluster.get_status().get('health')}")
        return f"read_counts={read_counts}, and no body was deleted"


if __name__ == "__main__":
    run_scenario(check_scenario)
