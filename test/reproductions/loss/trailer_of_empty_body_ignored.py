#!/usr/bin/env python3
"""Writes with an empty chunked body announce and send a trailer that must fail them: a wrong If-Match or Content-Digest.
They go to a gateway, and through deploy/nginx.conf.

Fails if one changes the key. With CERTKV_OMIT_TRIGGER=1 the fields are headers. Needs nginx and openssl.
"""
import os
import socket
import ssl

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, run_scenario
from shipped_nginx import run_nginx

PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT


def format_request(token, method, name, value):
    header, trailer = f"Trailer: {name}\r\n", f"{name}: {value}\r\n"
    if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
        header, trailer = trailer, ""
    return f"{method} /v1/keys/key HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {token}\r\n{header}Transfer-Encoding: chunked\r\n\r\n0\r\n{trailer}\r\n"


def check_scenario():
    with Cluster(gateway_count=2) as cluster, run_nginx(cluster, PROXY_PORT) as certificate_path:
        applied_writes = []
        for route, port in {"gateway": BASE_PORT, "nginx": PROXY_PORT}.items():
            for method, name, value in [("DELETE", "If-Match", '"999999"'), ("PUT", "Content-Digest", "sha-256=:AAAA:")]:
                cluster.client.load_value("key", "previous")
                connection = socket.create_connection(("127.0.0.1", port), 20)
                if route == "nginx":
                    connection = ssl.create_default_context(cafile=certificate_path).wrap_socket(connection, server_hostname="127.0.0.1")
                with connection:
                    connection.sendall(format_request(cluster.client.token, method, name, value).encode())
                    status = int(connection.recv(4096)[9:12])
                if cluster.client.get_key("key").body != b"previous":
                    applied_writes.append(f"{route} {method} {name} status={status}")
        assert_behavior(not applied_writes, f"these writes changed the key: {applied_writes}")
        return "no write changed the key"


if __name__ == "__main__":
    run_scenario(check_scenario)
