#!/usr/bin/env python3
"""The clocks of the running control nodes jump 3 years ahead, past the end of every certificate, and the gateway restarts.

Fails if puts are refused. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os

from cluster import Cluster, run_scenario

OFFSET_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 3 * 365 * 86400


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        cluster.set_clock_offset(OFFSET_SECONDS, *cluster.control_names)
        cluster.restart_nodes("g0")
        cluster.client.assert_writable("after the jump")
        return "puts succeed"


if __name__ == "__main__":
    run_scenario(check_scenario)
