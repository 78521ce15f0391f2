#!/usr/bin/env python3
"""Two of 5 voters are down, and a third crashes and restarts. Fails if requests fail for as long as the two stay down.

CERTKV_OMIT_TRIGGER=1 omits the restart.
"""
import os
import time

from cluster import Cluster, make_values, run_scenario


def check_scenario():
    with Cluster(control_count=5, storage_count=5) as cluster:
        values = make_values("key", 20)
        cluster.client.load_values(values)
        cluster.kill_nodes("c3", "c4")
        time.sleep(4)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.kill_nodes("c2")
            cluster.start_nodes("c2")
        cluster.client.assert_readable(values, "with 3 of 5 voters running")
        cluster.client.assert_writable("with 3 of 5 voters running")
        return "requests succeed with 3 of 5 voters running"


if __name__ == "__main__":
    run_scenario(check_scenario)
