"""`restore --overwrite` checks about 11 unchanged keys per second while one storage node is silent, and restores nothing of their chunk meanwhile.

One of 3 storage nodes is paused, and the status reports it. One of 2,000 keys is deleted. CERTKV_OMIT_TRIGGER=1 stops the node instead.
"""
import os
import signal
import subprocess
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
KEY_COUNT, MIN_TIMEOUT_SECONDS, MAX_SLOWDOWN = 2000, 60, 20


def check_scenario():
    with Cluster() as cluster:
        values = make_values("key", KEY_COUNT)
        cluster.client.load_values(values)
        cluster.run_command("backup", "create", "repository")
        arguments = ["restore", f"{cluster.directory}/repository", "--tenant", "default", "--overwrite"]
        start = time.monotonic()
        cluster.run_command(*arguments)
        baseline_seconds = time.monotonic() - start
        cluster.run_command("delete", "key-00000")
        cluster.signal_node("s0", signal.SIGSTOP if HAS_TRIGGER else signal.SIGKILL)
        require_setup(wait_until(lambda: any(node["name"] == "s0" and node["state"] == "dead" for node in cluster.get_status().get("nodes", [])), 120),
                      "node=s0 is not dead after 120 s")
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token, "TMPDIR": cluster.directory}
        timeout_seconds, start = max(MIN_TIMEOUT_SECONDS, MAX_SLOWDOWN * baseline_seconds), time.monotonic()
        try:
            returncode = subprocess.run([cluster.binary, *arguments], env=environment, capture_output=True, timeout=timeout_seconds).returncode
        except subprocess.TimeoutExpired:
            returncode = None
        description = (f"returncode={returncode} after {time.monotonic() - start:.1f} s, baseline={baseline_seconds:.1f} s, "
                       f"the deleted key has status={cluster.client.get_key('key-00000').status}")
        assert_behavior(returncode == 0, f"{description}; expected the restore to finish")
        return description


run_scenario(check_scenario)
