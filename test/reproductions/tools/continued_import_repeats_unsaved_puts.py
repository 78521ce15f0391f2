"""An import ends by SIGHUP, as when its terminal closes. A client then deletes 20 of the last keys that it had imported, and the import continues.
Fails if those keys return. CERTKV_OMIT_TRIGGER=1 sends SIGINT instead.
"""
import glob
import json
import os
import signal
import subprocess
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"


def check_scenario():
    with Cluster() as cluster:
        values = make_values("key", 20_000, 20)
        cluster.write_file("input.json", json.dumps([{"key": key, "value": value} for key, value in values.items()]))
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_TOKEN": cluster.client.token, "XDG_CACHE_HOME": cluster.directory}
        arguments = [cluster.binary, "import", f"{cluster.directory}/input.json"]
        process = subprocess.Popen([*arguments, "--concurrency", "8"], env=environment)
        require_setup(wait_until(lambda: glob.glob(f"{cluster.directory}/certkv/import-*.json"), 30), "the import saved no checkpoint in 30 s")
        time.sleep(0.5)
        process.send_signal(signal.SIGHUP if HAS_TRIGGER else signal.SIGINT)
        require_setup(process.wait(60) != 0, "the first run finished before the signal")
        time.sleep(1)  # The puts in flight end.
        deleted_keys = cluster.client.list_keys()[-40:-20]
        for key in deleted_keys:
            require_setup(cluster.client.send_key_request("DELETE", key).status == 204, f"the delete of key={key} failed")
        result = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=120)
        returned_count = sum(cluster.client.get_key(key).status == 200 for key in deleted_keys)
        assert_behavior(returned_count == 0, f"{returned_count} of {len(deleted_keys)} deleted keys returned; exit_status={result.returncode} stderr={result.stderr[:200]}")
        return f"no deleted key returned; exit_status={result.returncode}"


run_scenario(check_scenario)
