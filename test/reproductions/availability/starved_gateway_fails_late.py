#!/usr/bin/env python3
"""A gateway gets a fraction of one core, as under a host's steal time, and is offered more uncached gets than it can serve.

Fails if a get fails only at its deadline, or if a probe's reply takes over 10 s.
With CERTKV_OMIT_TRIGGER=1 the rate is low. Usage: SCRIPT [RATE]
"""
import collections
import contextlib
import json
import os
import random
import subprocess
import sys
import time

from cluster import KIB, Cluster, assert_behavior, map_parallel, require_setup, run_scenario

RATE = 10 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else int(sys.argv[1]) if sys.argv[1:] else 4000
LOAD_SECONDS, BUSY_PROCESS_COUNT, PROBE_KEY_COUNT = 30, 24, 200
WORKLOAD = {"name": "starved", "seed": 1, "tenant_count": 20, "tenant_zipf": 0.1, "key_count": 2000, "key_zipf": 0.1, "key_pattern": "path",
            "mix": {"get": 1}, "value_sizes": [{"weight": 1, "min_bytes": 64 * KIB, "max_bytes": 256 * KIB}]}


def run_probe(client, deadline):
    responses = []
    while time.monotonic() < deadline:
        responses.append(client.get_key(str(random.randrange(PROBE_KEY_COUNT))))
        time.sleep(1)
    return [(response.status, response.seconds) for response in responses]


def check_scenario():
    gateway_core, *other_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, other_cores)
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        def start_process(*arguments):
            process = stack.enter_context(subprocess.Popen(list(map(str, arguments)), cwd=cluster.directory, stdout=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            return process

        cluster.write_file("workload.json", json.dumps(WORKLOAD))
        bench = ("bench", "--workload", "workload.json", "--state", "bench.state", "--endpoints", f"http://{cluster.get_address('g0')}", "--admin-token", cluster.admin.token)
        cluster.run_command(*bench, "--preload-only")
        for index in range(PROBE_KEY_COUNT):
            cluster.client.load_value(str(index), os.urandom(100 * KIB))
        cluster.stop_nodes("g0")
        os.sched_setaffinity(0, [gateway_core])
        cluster.start_nodes("g0", flags=["--cache", "16MiB"])
        cluster.require_healthy()
        for _ in range(BUSY_PROCESS_COUNT):
            start_process("sh", "-c", "while :; do :; done")
        os.sched_setaffinity(0, other_cores)
        load = start_process(cluster.binary, *bench, "--rate", RATE, "--duration", f"{LOAD_SECONDS}s", "--connections", 8000, "--verify-keys", 1)
        deadline = time.monotonic() + LOAD_SECONDS
        results = sum(map_parallel(lambda _: run_probe(cluster.client, deadline), range(32)), [])
        require_setup(load.poll() is None, f"the load ended early with exit_status={load.returncode}")
        deadline_errors = [line for line in load.communicate(timeout=120)[0].splitlines() if "body_unavailable" in line]
        late_counts = collections.Counter(status for status, seconds in results if seconds > (10 if status == 200 else 8))
        description = (f"statuses={dict(collections.Counter(status for status, _ in results))}, of which late={dict(late_counts)}; "
                       f"max={max(seconds for _, seconds in results):.1f} s; the load has {deadline_errors=}")
        assert_behavior(not late_counts and not deadline_errors, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
