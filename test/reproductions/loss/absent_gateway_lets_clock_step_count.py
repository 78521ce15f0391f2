#!/usr/bin/env python3
"""The control nodes restart with clocks that are 2 hours ahead. The gateway's clock is right, and has contradicted the step.
The gateway is then stopped for 50 s.

Fails if a key with a TTL of one hour is lost. With CERTKV_OMIT_TRIGGER=1, the gateway keeps running.
"""
import os
import time

from cluster import Cluster, make_values, require_setup, run_scenario, wait_until


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        values = make_values("key", 50)
        cluster.client.load_values(values, expiration_ttl=3600)
        cluster.stop_nodes(*cluster.control_names)
        cluster.set_clock_offset(7200, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: "stepped by" in str(cluster.get_status()), 60), "the status names no step after 60 s")
        time.sleep(12)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.stop_nodes("g0")
        time.sleep(50)
        cluster.set_clock_offset(0, *cluster.control_names)
        cluster.start_exited_nodes()
        require_setup(wait_until(lambda: cluster.client.put_key("probe", "value").status == 200, 60), "puts were refused for 60 s")
        cluster.client.assert_readable(values, "after the correction of the clocks")
        return "all 50 keys are readable"


if __name__ == "__main__":
    run_scenario(check_scenario)
