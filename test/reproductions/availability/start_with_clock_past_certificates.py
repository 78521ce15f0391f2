#!/usr/bin/env python3
"""The control nodes restart with clocks that are 3 years ahead, past the end of every certificate.

Fails if puts are refused. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os

from cluster import Cluster, run_scenario

OFFSET_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 3 * 365 * 86400


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        cluster.stop_nodes(*cluster.control_names)
        cluster.set_clock_offset(OFFSET_SECONDS, *cluster.control_names)
        cluster.start_nodes(*cluster.control_names)
        cluster.client.assert_writable("after the restart")
        return "puts succeed"


if __name__ == "__main__":
    run_scenario(check_scenario)
