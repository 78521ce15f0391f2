#!/usr/bin/env python3
"""An HTTPS client gets a value of 200 KiB with `Connection: close`, and sends a TLS close_notify before it reads the response.

The response fits the send buffer, so the gateway has closed the socket when that alert arrives. The kernel then resets
the connection and discards the unsent bytes.
Fails if the response ends early after status 200. With CERTKV_OMIT_TRIGGER=1, the client sends no close_notify.
"""
import contextlib
import os
import socket
import ssl
import subprocess
import time

from cluster import KIB, Cluster, assert_behavior, require_setup, run_scenario


def check_scenario():
    with Cluster() as cluster:
        value = os.urandom(200 * KIB)
        cluster.client.load_value("key", value)
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-keyout", "https.key", "-out", "https.pem"], cwd=cluster.directory, check=True, capture_output=True)
        cluster.stop_nodes("g0")
        cluster.start_nodes("g0", flags=("--tls-certificate", f"{cluster.directory}/https.pem", "--tls-key", f"{cluster.directory}/https.key"))
        time.sleep(3)
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = ssl.create_default_context(cafile=f"{cluster.directory}/https.pem").wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
        with socket.socket() as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)  # Stands in for a link that is slower than the gateway.
            connection.settimeout(20)
            connection.connect(("127.0.0.1", cluster.port))
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    session.do_handshake()
                    break
                connection.sendall(outgoing.read())
                incoming.write(connection.recv(64 * KIB))
            session.write(f"GET /v1/keys/key HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {cluster.client.token}\r\nConnection: close\r\n\r\n".encode())
            connection.sendall(outgoing.read())
            time.sleep(1)
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                with contextlib.suppress(ssl.SSLWantReadError):
                    session.unwrap()
                connection.sendall(outgoing.read())
            with contextlib.suppress(ConnectionResetError):
                while block := connection.recv(64 * KIB):
                    incoming.write(block)
                    time.sleep(0.005)
        response = b""
        with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLZeroReturnError):
            while block := session.read(64 * KIB):
                response += block
        header, _, content = response.partition(b"\r\n\r\n")
        require_setup(header.startswith(b"HTTP/1.1 200"), f"header={header[:200]}; expected status 200")
        assert_behavior(content == value, f"the response has status 200 and ended after {len(content)} of {len(value)} bytes, without any fault")
        return "the response is complete"


if __name__ == "__main__":
    run_scenario(check_scenario)
