#!/usr/bin/env python3
"""After two hours of downtime, the control nodes start with clocks that are 20 s behind, which are corrected at once.

Fails if a key that expired meanwhile still gets 503 after 60 s. With CERTKV_OMIT_TRIGGER=1, the clocks need no correction.
"""
import os
import signal
import time

from cluster import Cluster, assert_behavior, run_scenario, wait_until

DOWNTIME_SECONDS = 7200


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        cluster.client.load_values({"key": "value"}, expiration_ttl=3600)
        cluster.kill_nodes(*cluster.names)
        cluster.set_clock_offset(DOWNTIME_SECONDS, *cluster.names)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.set_clock_offset(DOWNTIME_SECONDS - 20, *cluster.control_names)
        for name in cluster.control_names:  # Only one runs at a time, so the correction precedes the election.
            cluster.start_nodes(name)
            time.sleep(2)
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.set_clock_offset(DOWNTIME_SECONDS, *cluster.control_names)
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGCONT)
        cluster.start_exited_nodes()
        is_expired = wait_until(lambda: cluster.client.get_key("key").status == 404, 60)
        assert_behavior(is_expired, f"the expired key has status={cluster.client.get_key('key').status} after 60 s; expected 404")
        return "the expired key gets 404"


if __name__ == "__main__":
    run_scenario(check_scenario)
