"""Behind deploy/haproxy.cfg, one of two gateways is paused just before four `certkv reconcile` commands start.
Fails if one still runs after 90 s. CERTKV_OMIT_TRIGGER=1 passes both gateways as endpoints instead. With the argument `nginx`, it uses
deploy/nginx.conf. Needs haproxy or nginx, and openssl.
"""
import os
import signal
import subprocess
import sys
import time

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, run_scenario, wait_until
from shipped_haproxy import run_haproxy
from shipped_nginx import run_nginx

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT
COMMAND_COUNT, TIMEOUT_SECONDS = 4, 90


def check_scenario():
    with Cluster(gateway_count=2) as cluster, (run_nginx if "nginx" in sys.argv else run_haproxy)(cluster, PROXY_PORT) as certificate_path:
        endpoints = f"https://127.0.0.1:{PROXY_PORT}" if HAS_TRIGGER else ",".join(f"http://{cluster.get_address(name)}" for name in cluster.gateway_names)
        environment = {"CERTKV_ENDPOINTS": endpoints, "CERTKV_ADMIN_TOKEN": cluster.admin.token, "CERTKV_CA_FILE": certificate_path}
        time.sleep(3)  # The first health checks must pass.
        cluster.signal_node("g1", signal.SIGSTOP)
        processes = [subprocess.Popen([cluster.binary, "reconcile"], env=environment, stdout=subprocess.DEVNULL) for _ in range(COMMAND_COUNT)]
        try:
            wait_until(lambda: all(process.poll() is not None for process in processes), TIMEOUT_SECONDS)
            exit_statuses = [process.poll() for process in processes]
        finally:
            for process in processes:
                process.kill()
                process.wait()
        assert_behavior(None not in exit_statuses, f"{exit_statuses.count(None)} commands still run after {TIMEOUT_SECONDS} s: exit_statuses={exit_statuses}")
        return f"exit_statuses={exit_statuses}"


run_scenario(check_scenario)
