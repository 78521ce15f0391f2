"""Runs deploy/haproxy.cfg of CERTKV_CHECKOUT in front of a cluster. Only addresses, paths, the user and the connection limit are replaced."""
import contextlib
import os
import re
import shutil
import socket
import subprocess

from cluster import require_setup, wait_until


@contextlib.contextmanager
def run_haproxy(cluster, port, has_affinity=True, connection_limit=400):
    """Yields the path of the proxy's certificate."""
    directory = cluster.directory
    require_setup(shutil.which("haproxy") and shutil.which("openssl"), "expected haproxy and openssl in PATH")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", f"{directory}/key.pem", "-out", f"{directory}/certificate.pem",
                    "-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1", "-days", "2"], check=True, capture_output=True)
    cluster.write_file("proxy.pem", cluster.read_file("certificate.pem") + cluster.read_file("key.pem"))
    with open(os.path.join(os.environ["CERTKV_CHECKOUT"], "deploy", "haproxy.cfg")) as file:
        text = re.sub(r"(?m)^ +(user|group) .*$", "", file.read())
    if not has_affinity:
        text = re.sub(r"(?m)^ +use-server .*$", "", text)
    replacements = {"10.0.0.21:7400": cluster.get_address("g0"), "10.0.0.22:7400": cluster.get_address("g1"), "*:443": f"127.0.0.1:{port}",
                    "/etc/certkv/": f"{directory}/", "\nglobal\n": f"\nglobal\n    maxconn {connection_limit}\n"}
    cluster.write_file("haproxy.cfg", re.sub("|".join(map(re.escape, replacements)), lambda match: replacements[match[0]], text))
    process = subprocess.Popen(["haproxy", "-db", "-q", "-f", f"{directory}/haproxy.cfg"])

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    try:
        require_setup(wait_until(is_listening, 10), f"haproxy does not listen on port={port} after 10 s")
        yield f"{directory}/certificate.pem"
    finally:
        process.kill()
        process.wait(30)
