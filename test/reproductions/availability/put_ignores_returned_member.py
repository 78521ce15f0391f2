#!/usr/bin/env python3
"""Storage node s1 resumes after a pause, and the disk of s0 then stalls. Puts start before the map shows s1 as up again.

They are sent only to s0 and s2, and wait for s0 until their deadline, although s1 is up a moment later.
Fails if a put is refused while 2 of 3 members work. With CERTKV_OMIT_TRIGGER=1, the disk stalls once s1 is up. Needs root.
"""
import os
import signal
import time

from cluster import assert_behavior, map_parallel, require_setup, run_scenario, wait_until
from mounted_cluster import IS_TRIGGER_OMITTED, MountedCluster, enter_mount_namespace, run_tool

PUT_COUNT = 8


def check_scenario():
    enter_mount_namespace()
    with MountedCluster() as cluster:
        def is_up(name):
            return any(node["name"] == name and node["state"] == "up" for node in cluster.get_status().get("nodes", []))

        cluster.signal_node("s1", signal.SIGSTOP)
        require_setup(wait_until(lambda: not is_up("s1"), 30), "node s1 is still up after 30 s")
        time.sleep(1)
        if IS_TRIGGER_OMITTED:
            cluster.signal_node("s1", signal.SIGCONT)
            require_setup(wait_until(lambda: is_up("s1"), 30), "node s1 is not up after 30 s")
            time.sleep(1)
        run_tool("fsfreeze", "--freeze", cluster.mount_path)
        try:
            cluster.signal_node("s1", signal.SIGCONT)
            responses = map_parallel(lambda index: cluster.client.put_key(f"key-{index}", os.urandom(300)), range(PUT_COUNT))
            later_status = cluster.client.put_key("later", "value").status
        finally:
            run_tool("fsfreeze", "--unfreeze", cluster.mount_path)
        for response in responses:
            assert_behavior(response.status == 200, f"a put got status={response.status} after {response.seconds:.1f} s, and a later one status={later_status}: {response.body[:250]}")
        return f"all {PUT_COUNT} puts succeeded within {max(response.seconds for response in responses):.1f} s"


if __name__ == "__main__":
    run_scenario(check_scenario)
