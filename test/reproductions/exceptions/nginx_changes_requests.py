"""Sends requests through deploy/nginx.conf whose result must be that of a gateway. Fails if a valid key is refused, or a put that a gateway
refuses replaces the value. CERTKV_OMIT_TRIGGER=1 sends them to the gateway. Needs nginx and openssl.
"""
import http.client
import os
import socket
import ssl

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, run_scenario
from shipped_nginx import run_nginx

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT
CHUNKED_BODY = "Transfer-Encoding: chunked\r\n\r\n3\r\nnew\r\n0\r\n"
CASES = {  # name: request line, the rest of the request, whether the put must succeed
    "nul_in_key": ("PUT /v1/keys/a%00b HTTP/1.1", "Content-Length: 3\r\n\r\nnew", True),
    "escaped_parent_segments": ("PUT /v1/keys/..%2F..%2F..%2Fx HTTP/1.1", "Content-Length: 3\r\n\r\nnew", True),
    "wrong_hash_in_trailer": ("PUT /v1/keys/key HTTP/1.1", CHUNKED_BODY + f"X-Content-Hash: {'0' * 64}\r\n\r\n", False),
    "unframed_put_with_trailing_space": ("PUT /v1/keys/key HTTP/1.0 ", "\r\nnew", False),
}


def send_request(certificate_path, text):
    connection = socket.create_connection(("127.0.0.1", PROXY_PORT if HAS_TRIGGER else BASE_PORT), 30)
    if HAS_TRIGGER:
        connection = ssl.create_default_context(cafile=certificate_path).wrap_socket(connection, server_hostname="127.0.0.1")
    with connection:
        connection.sendall(text.encode())
        response = http.client.HTTPResponse(connection)
        response.begin()
        return response.status


def check_scenario():
    with Cluster(gateway_count=2) as cluster, run_nginx(cluster, PROXY_PORT) as certificate_path:
        violations = []
        for name, (request_line, rest, is_valid) in CASES.items():
            cluster.client.load_value("key", "old")
            status = send_request(certificate_path, f"{request_line}\r\nHost: gateway\r\nAuthorization: Bearer {cluster.client.token}\r\n{rest}")
            if (status == 200) != is_valid:
                violations.append(f"{name}: status={status}" + ("" if is_valid else f" value={cluster.client.get_key('key').body}"))
        assert_behavior(not violations, "; ".join(violations))
        return f"{len(CASES)} requests had the expected result"


run_scenario(check_scenario)
