#!/usr/bin/env python3
"""A restore gets SIGKILL with puts in flight. A client deletes every key that it has stored, and the same command continues.

Fails if a deleted key returns, if another key is missing, or if --restart does not restore all.
"""
import subprocess
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until


def check_scenario():
    with Cluster() as cluster:
        repository, values = f"{cluster.directory}/repository", make_values("key", 10_000, 20)
        cluster.client.load_values(values)
        cluster.run_command("backup", "create", repository, "--requests-per-second", 0)
        cluster.run_command("delete-prefix", "--all")
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token,
                       "XDG_CACHE_HOME": cluster.directory}
        arguments = [cluster.binary, "restore", repository, "--tenant", "default"]
        process = subprocess.Popen([*arguments, "--requests-per-second", "2000"], env=environment)
        try:
            require_setup(wait_until(lambda: cluster.client.get_key(min(values)).status == 200, 60), "the restore stored no key")
        finally:
            process.kill()
        require_setup(process.wait() != 0, "the first run finished before the signal")
        time.sleep(10)  # A gateway refuses a write that has waited for 9 s.
        deleted_keys = set(cluster.client.list_keys())
        cluster.run_command("delete-prefix", "--all")

        result = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=120)
        stored_keys = set(cluster.client.list_keys())
        summary = (f"{len(stored_keys & deleted_keys)} of {len(deleted_keys)} deleted keys returned, and "
                   f"{len(values.keys() - deleted_keys - stored_keys)} other keys are missing; exit_status={result.returncode}")
        assert_behavior(stored_keys == values.keys() - deleted_keys, summary)
        subprocess.run([*arguments, "--restart"], env=environment, capture_output=True, timeout=120, check=True)
        assert_behavior(set(cluster.client.list_keys()) == values.keys(), "keys are missing after --restart")
        return summary


run_scenario(check_scenario)
