"""`restore --overwrite` of equal keys starts just after a storage node is paused. Fails if it takes over 20 s.

CERTKV_OMIT_TRIGGER=1 pauses no node.
"""
import os
import signal
import time

from cluster import Cluster, assert_behavior, make_values, run_scenario

MAX_SECONDS = 20


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_values(make_values("key", 500))
        cluster.run_command("backup", "create", "repository")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.signal_node("s0", signal.SIGSTOP)
        start = time.monotonic()
        cluster.run_command("restore", "repository", "--overwrite")
        seconds = time.monotonic() - start
        assert_behavior(seconds <= MAX_SECONDS, f"the restore took {seconds:.1f} s; expected at most {MAX_SECONDS}")
        return f"the restore took {seconds:.1f} s"


run_scenario(check_scenario)
