#!/usr/bin/env python3
"""A client starts requests with its token, and sends their bodies slowly. The token is revoked before they are complete.

Fails if such a request reads a value that was put after the revocation, or changes one. With CERTKV_OMIT_TRIGGER=1,
the requests start after the revocation.
"""
import contextlib
import http.client
import json
import os
import time

from cluster import KIB, Client, Cluster, assert_behavior, require_setup, run_scenario

PADDING_COUNT = 12  # Each request sends one KiB of JSON whitespace per second, ten times the documented minimum.


def check_scenario():
    with Cluster() as cluster, contextlib.ExitStack() as connections:
        owner, prefix = cluster.client, cluster.client.namespace_path
        created = cluster.admin.send_request("POST", "/v1/admin/tenants/default/tokens", {})
        require_setup(created.status == 201, f"the creation of a token has status={created.status}")
        client = Client(cluster.port, created.parse_json()["token"], "default")
        client.load_value("probe", "value")
        requests = {
            "put": ("PUT", "/v1/keys/put", "from the revoked token"),
            "bulk put": ("PUT", prefix + "/bulk", [{"key": "bulk-put", "value": "from the revoked token"}]),
            "bulk delete": ("POST", prefix + "/bulk/delete", ["bulk-delete"]),
            "bulk get": ("POST", prefix + "/bulk/get", {"keys": ["bulk-get"]}),
        }
        bodies = {name: json.dumps(body).encode() for name, (_, _, body) in requests.items()}

        def start_requests():
            return {name: connections.enter_context(client.open_raw_request(
                method, path, "Content-Type: application/json", f"Content-Length: {(PADDING_COUNT + 1) * KIB + len(bodies[name])}", body=b" " * KIB))
                for name, (method, path, _) in requests.items()}

        def send_bytes(connection, data):
            with contextlib.suppress(OSError):  # A refusal may precede the end of the body.
                connection.sendall(data)

        has_trigger = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
        sockets = start_requests() if has_trigger else {}
        time.sleep(1)
        status = cluster.admin.send_request("DELETE", f"/v1/admin/tenants/default/tokens/{created.parse_json()['id']}").status
        require_setup(status in (200, 204), f"the revocation has status={status}")
        if not has_trigger:
            time.sleep(6)
            sockets = start_requests()
        for _ in range(PADDING_COUNT):
            time.sleep(1)
            for connection in sockets.values():
                send_bytes(connection, b" " * KIB)
        require_setup(client.get_key("probe").status == 401, "a new request with the revoked token does not get 401")
        value = "put after the revocation"
        for key in ("put", "bulk-put", "bulk-delete", "bulk-get"):
            owner.load_value(key, value)
        violations = []
        for name, connection in sockets.items():
            send_bytes(connection, bodies[name])
            response = http.client.HTTPResponse(connection)
            try:
                response.begin()
                status, body = response.status, response.read()
            except (OSError, http.client.HTTPException):
                status, body = 0, b""
            is_changed = owner.get_key(name.replace(" ", "-")).body != value.encode()
            print(f"request={name!r} status={status} is_changed={is_changed} body={body[:160]}")
            if is_changed or value.encode() in body:
                violations.append(f"{name} (status={status})")
        assert_behavior(not violations, f"{PADDING_COUNT} s after its revocation was acknowledged, the token changed or read a later value by: {', '.join(violations)}")
        return "no request with the revoked token changed or read a later value"


if __name__ == "__main__":
    run_scenario(check_scenario)
