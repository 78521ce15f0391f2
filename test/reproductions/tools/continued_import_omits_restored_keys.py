"""An import is interrupted, its tenant is restored from a backup that precedes the import, and the same command continues.

Fails if that command exits with 0 while keys of the input are absent. No client deletes a key.
Case "tenant": the tenant is deleted, purged and restored with --tokens in the same cluster.
Case "rebuild": the cluster is rebuilt from the backup from which the interrupted import's cluster was also built.
Case "upgrade": CERTKV_77EB4B2_BINARY, a build of 77eb4b2, writes the checkpoint, and the cluster is rebuilt once.
Case "single": the cluster is rebuilt once. CERTKV_OMIT_TRIGGER=1 selects this case.
"""
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time

from cluster import Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

CASE = "single" if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else sys.argv[1] if sys.argv[1:] else "tenant"


def check_scenario():
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        cluster, values, repository = stack.enter_context(Cluster()), make_values("key", 1000), f"{directory}/repository"
        token = cluster.client.token

        def rebuild_cluster():
            stack.close()
            rebuilt = stack.enter_context(Cluster())
            require_setup(rebuilt.admin.send_request("DELETE", "/v1/admin/tenants/default").status in (200, 202, 204), "the deletion of the tenant failed")
            rebuilt.run_command("restore", repository, "--tokens")
            rebuilt.client.token = token
            return rebuilt

        os.mkdir(repository)
        cluster.run_command("backup", "create", repository)
        if CASE == "rebuild":
            cluster = rebuild_cluster()
        with open(f"{directory}/input.json", "w") as file:
            json.dump([{"key": key, "value": value} for key, value in values.items()], file)
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_TOKEN": token, "XDG_CACHE_HOME": directory}
        arguments = ["import", f"{directory}/input.json", "--concurrency", "4", "--json"]
        process = subprocess.Popen([os.environ["CERTKV_77EB4B2_BINARY"] if CASE == "upgrade" else cluster.binary, *arguments], env=environment)
        while process.poll() is None and cluster.client.get_key("key-00300").status != 200:
            time.sleep(0.005)
        process.send_signal(signal.SIGINT)
        require_setup(process.wait(60) != 0, "the first run finished before the signal")
        if CASE == "tenant":
            cluster.run_command("settings", "--tenant-retention", "1s")
            require_setup(cluster.admin.send_request("DELETE", "/v1/admin/tenants/default").status in (200, 202, 204), "the deletion of the tenant failed")
            require_setup(wait_until(lambda: b'"deleted"' not in cluster.admin.send_request("GET", "/v1/admin/tenants").body, 80), "no purge in 80 s")
            require_setup(wait_until(lambda: cluster.run_command("restore", repository, "--tokens", check=False), 30), "the restore failed for 30 s")
        else:
            cluster = rebuild_cluster()
        require_setup(wait_until(lambda: cluster.client.list_keys() == [], 20), "expected an empty restored tenant")
        result = subprocess.run([cluster.binary, *arguments], env=environment, capture_output=True, text=True, timeout=60)
        read_counts = cluster.client.count_reads(values)
        description = f"case={CASE} exit_status={result.returncode} reads={read_counts} summary={result.stdout}"
        assert_behavior(result.returncode != 0 or are_all_correct(read_counts), f"{description}; expected {len(values)} correct reads")
        return description


run_scenario(check_scenario)
