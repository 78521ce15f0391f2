"""Behind deploy/haproxy.cfg, one of two gateways is paused just before four `certkv reconcile` commands start.
Fails if one still runs after 90 s. CERTKV_OMIT_TRIGGER=1 passes both gateways as endpoints instead. With the argument `nginx`, it uses
deploy/nginx.conf. Needs haproxy or nginx, and openssl.
"""
import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import time

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from shipped_nginx import run_nginx

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT
COMMAND_COUNT, TIMEOUT_SECONDS = 4, 90


@contextlib.contextmanager
def run_haproxy(cluster):
    """Yields the path of the proxy's certificate. Only addresses, paths, the user and the connection limit are replaced."""
    directory = cluster.directory
    require_setup(shutil.which("haproxy") and shutil.which("openssl"), "expected haproxy and openssl in PATH")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", f"{directory}/key.pem", "-out", f"{directory}/certificate.pem",
                    "-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1", "-days", "2"], check=True, capture_output=True)
    cluster.write_file("proxy.pem", cluster.read_file("certificate.pem") + cluster.read_file("key.pem"))
    with open(os.path.join(os.environ["CERTKV_CHECKOUT"], "deploy", "haproxy.cfg")) as file:
        text = re.sub(r"(?m)^ +(user|group) .*$", "", file.read())
    replacements = {"10.0.0.21:7400": cluster.get_address("g0"), "10.0.0.22:7400": cluster.get_address("g1"), "*:443": f"127.0.0.1:{PROXY_PORT}",
                    "/etc/certkv/": f"{directory}/", "\nglobal\n": "\nglobal\n    maxconn 400\n"}
    cluster.write_file("haproxy.cfg", re.sub("|".join(map(re.escape, replacements)), lambda match: replacements[match[0]], text))
    process = subprocess.Popen(["haproxy", "-db", "-q", "-f", f"{directory}/haproxy.cfg"])

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", PROXY_PORT)) == 0

    try:
        require_setup(wait_until(is_listening, 10), f"haproxy does not listen on port={PROXY_PORT} after 10 s")
        yield f"{directory}/certificate.pem"
    finally:
        process.kill()
        process.wait(30)


def check_scenario():
    with Cluster(gateway_count=2) as cluster, (run_nginx(cluster, PROXY_PORT) if "nginx" in sys.argv else run_haproxy(cluster)) as certificate_path:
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
