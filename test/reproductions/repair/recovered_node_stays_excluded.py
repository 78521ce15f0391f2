"""The writes of s2 are slow until its third exclusion. Fails if it is still excluded 30 s after they are fast again."""
import contextlib
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until
from large_put_disables_slow_exclusion import delay_writes


def is_excluded_under_load(cluster):
    for index in range(5):
        cluster.client.put_key(f"key-{index}", os.urandom(300))
    return any("slowly" in str(node.get("problems")) for node in cluster.get_status().get("nodes", []) if node["name"] == "s2")


def check_scenario():
    with Cluster() as cluster:
        with contextlib.ExitStack() as stack:
            tracer, deadline = delay_writes(cluster, stack, "s2", 900), time.monotonic() + 70
            for expected in (True, False, True, False, True):
                require_setup(wait_until(lambda: is_excluded_under_load(cluster) == expected, deadline - time.monotonic()), "s2 was not excluded 3 times")
            tracer.terminate()
            tracer.wait()
        assert_behavior(wait_until(lambda: not is_excluded_under_load(cluster), 30), "s2 is still excluded 30 s after its recovery")
        return "s2 is readmitted"


run_scenario(check_scenario)
