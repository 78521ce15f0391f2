#!/usr/bin/env python3
"""Every node restarts with a clock that is 2 hours ahead, and is corrected later. No node can tell that from downtime,
which is accepted without an operator if it is under a week.

Fails if a key with a TTL of one hour is lost. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os

from cluster import Cluster, make_values, run_scenario, wait_until


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        values = make_values("key", 50)
        cluster.client.load_values(values, expiration_ttl=3600)
        cluster.stop_nodes(*cluster.names)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.set_clock_offset(7200, *cluster.names)
        cluster.start_nodes(*cluster.names)
        wait_until(lambda: cluster.client.get_key("key-00000").status == 404, 120)
        cluster.set_clock_offset(0, *cluster.names)
        cluster.client.assert_readable(values, "after the correction of the clocks")
        return "all 50 keys are readable"


if __name__ == "__main__":
    run_scenario(check_scenario)
