#!/usr/bin/env python3
"""An idle cluster stores 5 small values on fast disks. All disks then need 40 ms per write. Later each write of s2 takes 900 ms, under 10 small puts per second.

Fails if s2 is not suspect within 30 s. CERTKV_OMIT_TRIGGER=1 omits the first values.
"""
import contextlib
import os
import shutil
import subprocess
import time

from cluster import Cluster, Fault, require_setup, run_scenario

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def delay_writes(cluster, stack, name, delay_milliseconds):
    tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, "-e", "trace=pwrite64", "-e",
                               f"inject=pwrite64:delay_exit={delay_milliseconds * 1000}", "-p", str(cluster.processes[name].pid)])
    stack.callback(tracer.kill)
    time.sleep(0.5)
    require_setup(tracer.poll() is None, f"strace could not attach to node={name}")
    return tracer


def check_scenario():
    require_setup(shutil.which("strace"), "expected strace in PATH")
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        if not IS_TRIGGER_OMITTED:
            for index in range(5):
                cluster.client.load_value(f"fast-{index}", os.urandom(300))
        tracers = {name: delay_writes(cluster, stack, name, 40) for name in cluster.storage_names}
        for index in range(100):
            cluster.client.load_value(f"key-{index}", os.urandom(300))
        tracers["s2"].terminate()
        tracers["s2"].wait()
        delay_writes(cluster, stack, "s2", 900)
        start, put_count = time.monotonic(), 0
        while time.monotonic() - start < 30:
            put_count += cluster.client.put_key(f"later-{put_count}", os.urandom(300)).status == 200
            time.sleep(0.05)
            if put_count % 5 == 0 and any(node["name"] == "s2" and node["state"] == "suspect" for node in cluster.get_status().get("nodes", [])):
                return f"s2 is suspect after {time.monotonic() - start:.0f} s"
        raise Fault(f"s2 stayed up for 30 s and {put_count=}; health={cluster.get_status().get('health')}")


if __name__ == "__main__":
    run_scenario(check_scenario)
