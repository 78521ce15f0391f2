#!/usr/bin/env python3
"""nginx runs deploy/nginx.conf, gets SIGKILL, and is started again.

Fails if the second start does not listen. With CERTKV_OMIT_TRIGGER=1 the first nginx gets SIGTERM.
"""
import os
import signal
import subprocess
import time

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, Fault, SetupError, require_setup, run_scenario
from shipped_nginx import run_nginx

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT


def check_scenario():
    with Cluster(gateway_count=2) as cluster:
        with run_nginx(cluster, PROXY_PORT):
            time.sleep(1)
            master_id = cluster.read_file("nginx.pid").strip()
            worker_ids = subprocess.check_output(["ps", "-o", "pid=", "--ppid", master_id], text=True).split()
            if HAS_TRIGGER:
                for process_id in [master_id, *worker_ids]:
                    os.kill(int(process_id), signal.SIGKILL)
        time.sleep(1)
        try:
            with run_nginx(cluster, PROXY_PORT) as certificate_path:
                cluster.run_command("put", "key", "value", "--endpoints", f"https://127.0.0.1:{PROXY_PORT}", "--ca-file", certificate_path)
        except SetupError as error:
            errors = [line for line in cluster.read_file("error.log").splitlines() if "bind() to unix:" in line]
            require_setup(errors, str(error))
            raise Fault(f"nginx does not start again: {errors[-1].replace(cluster.directory, '/run')}") from error
        return "nginx served a put after its restart"


if __name__ == "__main__":
    run_scenario(check_scenario)
