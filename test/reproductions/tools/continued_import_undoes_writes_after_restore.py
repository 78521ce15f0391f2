"""An import is interrupted, and a client overwrites one finished key and deletes another. The operator restores an unrelated tenant
from another cluster's backup. Fails if the continued import undoes the client's writes. CERTKV_OMIT_TRIGGER=1 omits the restore.
"""
import json
import os
import signal
import subprocess
import tempfile
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario


def check_scenario():
    with tempfile.TemporaryDirectory() as repository:
        with Cluster() as source:
            source.create_tenant("other").load_value("key", "value")
            source.run_command("backup", "create", repository)
        with Cluster() as cluster:
            values = {"overwritten": "imported", "deleted": "imported", **make_values("filler", 1000)}
            cluster.write_file("input.json", json.dumps([{"key": key, "value": value} for key, value in values.items()]))
            environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_TOKEN": cluster.client.token, "XDG_CACHE_HOME": cluster.directory}
            arguments = [cluster.binary, "import", f"{cluster.directory}/input.json", "--concurrency", "4"]
            process = subprocess.Popen(arguments, env=environment)
            while process.poll() is None and cluster.client.get_key("filler-00100").status != 200:
                time.sleep(0.005)
            process.send_signal(signal.SIGINT)
            require_setup(process.wait(60) != 0, "the first run finished before the signal")
            cluster.client.load_value("overwritten", "newer")
            cluster.run_command("delete", "deleted")
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                cluster.run_command("restore", repository, "--tenant", "other")
            result = subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=60)
            # In a new generation, a deleted key cannot be distinguished from a lost one.
            is_explained = result.returncode == 1 and "2 keys that an earlier run imported" in result.stderr
            assert_behavior(result.returncode == 0 or is_explained, f"exit_status={result.returncode}: {result.stderr}")
            expected = {"overwritten": "newer", "deleted": None}
            responses = {key: cluster.client.get_key(key) for key in expected}
            actual = {key: None if response.status == 404 else response.body.decode() for key, response in responses.items()}
            assert_behavior(actual == expected, f"after the continued import, values={actual}; expected {expected}")
            return f"values={actual}"


run_scenario(check_scenario)
