"""The first `backup create` is killed during its first fsync. Every later `backup create` refuses the directory.

strace delivers SIGKILL at that fsync. CERTKV_OMIT_TRIGGER=1 lets an earlier backup initialize the repository. Needs strace.
"""
import os
import shutil
import subprocess

from cluster import Cluster, assert_behavior, require_setup, run_scenario

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"


def check_scenario():
    require_setup(shutil.which("strace"), "expected strace in PATH")
    with Cluster() as cluster:
        cluster.client.load_value("key", "value")
        repository = f"{cluster.directory}/repository"
        os.mkdir(repository)
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token, "TMPDIR": cluster.directory}
        command = [cluster.binary, "backup", "create", repository]
        if not HAS_TRIGGER:
            cluster.run_command(*command[1:])
        injection = [shutil.which("strace"), "-f", "-o", os.devnull, "-e", "trace=fsync", "-e", "inject=fsync:signal=SIGKILL:when=1"]
        killed = subprocess.run([*injection, *command], env=environment, capture_output=True, text=True, timeout=120)
        require_setup(killed.returncode == -9, f"returncode={killed.returncode}; expected SIGKILL: {killed.stderr[-200:]}")
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
        assert_behavior(result.returncode == 0, f"the next backup has returncode={result.returncode}: {result.stderr[-200:]}")
        return "the next backup succeeded"


run_scenario(check_scenario)
