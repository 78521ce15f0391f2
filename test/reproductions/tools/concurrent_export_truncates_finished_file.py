"""Two exports to one path overlap. The second is delayed between its open and its flock while the first finishes, and then fails.
Fails if the first one's finished file is no longer complete. CERTKV_OMIT_TRIGGER=1 omits the delay. Needs strace.
"""
import os
import subprocess

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
DELAY_SECONDS = 8


def is_complete(cluster):
    return cluster.read_file("export.jsonl").endswith('{"certkv_export_complete":true}\n')


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_values(make_values("key", 200))
        environment = {"PATH": os.environ["PATH"], "CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_TOKEN": cluster.client.token}
        arguments = [cluster.binary, "export", f"{cluster.directory}/export.jsonl"]
        tracer = ["strace", "-f", "-o", "/dev/null", "-e", "trace=flock", "-e", f"inject=flock:delay_enter={DELAY_SECONDS}s"]
        if HAS_TRIGGER:
            second = subprocess.Popen([*tracer, *arguments, "--restart", "--retry-timeout", "0"], env=environment)
            require_setup(wait_until(lambda: os.path.exists(f"{cluster.directory}/export.jsonl.partial"), 20), "the second export opened no file in 20 s")
        cluster.run_command("export", "export.jsonl")
        require_setup(is_complete(cluster), "the first export is incomplete")
        cluster.kill_nodes("g0")
        if not HAS_TRIGGER:
            second = subprocess.Popen([*arguments, "--restart", "--retry-timeout", "0"], env=environment)
        require_setup(second.wait(60) != 0, "the second export succeeded without a gateway")
        assert_behavior(is_complete(cluster), f"the finished export has {len(cluster.read_file('export.jsonl'))} bytes and lacks its last line")
        return "the finished export is complete"


run_scenario(check_scenario)
