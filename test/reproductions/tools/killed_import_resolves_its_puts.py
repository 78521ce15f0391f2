#!/usr/bin/env python3
"""An import gets SIGKILL with 128 puts in flight. A client deletes every key that it has stored, and the same command continues.

Fails if a deleted key returns, or if another record is missing. The retry tokens in the checkpoint tell the two apart.
"""
import json
import subprocess
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until


def check_scenario():
    with Cluster() as cluster:
        values = make_values("key", 50_000, 20)
        cluster.write_file("input.json", json.dumps([{"key": key, "value": value} for key, value in values.items()]))
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_TOKEN": cluster.client.token,
                       "XDG_CACHE_HOME": cluster.directory}
        arguments = [cluster.binary, "import", f"{cluster.directory}/input.json"]
        process = subprocess.Popen(arguments, env=environment)
        try:
            require_setup(wait_until(lambda: cluster.client.get_key(list(values)[1000]).status == 200, 60), "the import stored no key")
        finally:
            process.kill()
        require_setup(process.wait() != 0, "the first run finished before the signal")
        time.sleep(10)  # A gateway refuses a write that has waited for 9 s.
        deleted_keys = set(cluster.client.list_keys())
        cluster.run_command("delete-prefix", "--all")

        result = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=120)
        stored_keys = set(cluster.client.list_keys())
        summary = (f"{len(stored_keys & deleted_keys)} of {len(deleted_keys)} deleted keys returned, and "
                   f"{len(values.keys() - deleted_keys - stored_keys)} other records are missing; exit_status={result.returncode}")
        assert_behavior(stored_keys == values.keys() - deleted_keys, summary)
        return summary


run_scenario(check_scenario)
