#!/usr/bin/env python3
"""Each disk write of s0 and s2 takes 5 s, and the paused storage node s1 resumes during a put.

The gateway abandons the stores in progress and repeats them, so the put exceeds its deadline of 9 s.
Fails unless the put succeeds. With CERTKV_OMIT_TRIGGER=1, s1 stays paused. Needs strace.
"""
import os
import shutil
import signal
import subprocess
import threading
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

WRITE_DELAY_SECONDS = 5


def delay_segment_writes(cluster, name):
    return subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-P", f"{cluster.get_data_directory(name)}/0000000001.segment",
                             "-e", "trace=pwrite64", "-e", f"inject=pwrite64:delay_enter={WRITE_DELAY_SECONDS * 1_000_000}",
                             "-p", str(cluster.processes[name].pid)])


def check_scenario():
    require_setup(shutil.which("strace"), "expected strace in PATH")
    with Cluster() as cluster:
        def is_up(name):
            return any(node["name"] == name and node["state"] == "up" for node in cluster.get_status().get("nodes", []))

        cluster.client.load_values(make_values("initial", 50))
        cluster.signal_node("s1", signal.SIGSTOP)
        require_setup(wait_until(lambda: not is_up("s1"), 30), "node s1 is still up after 30 s")
        time.sleep(1)
        tracers = [delay_segment_writes(cluster, name) for name in ("s0", "s2")]
        try:
            time.sleep(0.5)
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                threading.Timer(0.2, cluster.signal_node, ("s1", signal.SIGCONT)).start()
            response = cluster.client.put_key("key", os.urandom(300))
        finally:
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
        summary = f"the put got status={response.status} after {response.seconds:.1f} s"
        require_setup(response.seconds >= WRITE_DELAY_SECONDS, f"{summary}; expected a delay of {WRITE_DELAY_SECONDS} s")
        assert_behavior(response.status == 200, f"{summary}, expected 200: {response.body[:250]}")
        return summary


run_scenario(check_scenario)
