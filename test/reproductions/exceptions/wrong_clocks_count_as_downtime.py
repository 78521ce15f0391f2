#!/usr/bin/env python3
"""All control nodes start with clocks that are 2 hours ahead, which are corrected after 45 s. The other nodes keep running.

Fails if a key with a TTL of one hour is lost. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, make_values, run_scenario


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        values = make_values("key", 50)
        cluster.client.load_values(values, expiration_ttl=3600)
        cluster.stop_nodes(*cluster.control_names)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.set_clock_offset(7200, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        time.sleep(45)
        cluster.set_clock_offset(0, *cluster.control_names)
        cluster.client.assert_readable(values, "after clocks that were wrong for 45 s")
        return "all 50 keys are readable"


if __name__ == "__main__":
    run_scenario(check_scenario)
