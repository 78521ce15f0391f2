#!/usr/bin/env python3
"""A storage node restarts while every read of its file COMMITS fails with EIO, so it witnesses no commit.

Fails unless the status reports that. With CERTKV_OMIT_TRIGGER=1, the reads succeed.
"""
import os
import signal
import subprocess
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_value("key", "value")
        cluster.stop_nodes("s0")
        directory = cluster.get_data_directory("s0")
        injection = [] if IS_TRIGGER_OMITTED else ["-e", "inject=read,pread64:error=EIO"]
        with open(f"{cluster.directory}/traced.stderr", "w") as log:
            tracer = subprocess.Popen(["strace", "-qq", "-f", "--seccomp-bpf", "-o", os.devnull, "-P", f"{directory}/COMMITS", "-e", "trace=read,pread64", *injection,
                                       cluster.binary, "storage", "--credentials", cluster.get_credentials_path("s0"), "--listen", cluster.get_address("s0"),
                                       "--data-dir", directory], stdout=log, stderr=log, start_new_session=True)
        try:
            require_setup(wait_until(lambda: "storage node is serving" in cluster.read_file("traced.stderr"), 60), "s0 does not serve after 60 s")
            cluster.client.load_value("key", "other value")
            time.sleep(5)
            is_witness = "cannot witness" not in cluster.read_file("traced.stderr")
            is_healthy = cluster.wait_until_healthy(30)
            assert_behavior(is_witness or not is_healthy, f"s0 witnesses no commit until its next start, but health={cluster.get_status().get('health')}")
            return f"{is_witness=} {is_healthy=}"
        finally:
            os.killpg(tracer.pid, signal.SIGKILL)
            tracer.wait()


run_scenario(check_scenario)
