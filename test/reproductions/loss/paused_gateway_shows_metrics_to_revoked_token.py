#!/usr/bin/env python3
"""A gateway's virtual machine is paused for 8 s, and three tokens are revoked meanwhile. Their requests for usage, metrics,
scrape targets and namespaces wait in its sockets. No reply that these requests need carries a group's time.

Fails if a revoked token gets one of them.
"""
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, pause_machines, read_status

PAUSE_SECONDS = 8
NAMESPACES_PATH = "/client/v4/accounts/any/storage/kv/namespaces"
TOKEN_CASES = [  # The path that creates a token, its read_only, and the paths that it requests.
    ("/v1/admin/tenants/default/tokens", True, ["/v1/usage", NAMESPACES_PATH + "/default"]),
    ("/v1/admin/tokens", True, ["/metrics", "/v1/admin/scrape-targets"]),
    ("/v1/admin/tokens", False, [NAMESPACES_PATH]),
]


def check_scenario():
    with Cluster(gateway_count=2) as cluster:
        admin, clients_by_path, token_paths = cluster.admin, {}, []
        for tokens_path, is_read_only, paths in TOKEN_CASES:
            token = admin.send_request("POST", tokens_path, {"read_only": is_read_only}).parse_json()
            token_paths.append(f"{tokens_path}/{token['id']}")
            clients_by_path |= {path: Client(cluster.port + 1, token["token"]) for path in paths}
        for path, client in clients_by_path.items():
            status = client.send_request("GET", path).status
            require_setup(status == 200, f"before the revocation, path={path} has status={status}")

        with pause_machines(cluster, ["g1"], PAUSE_SECONDS, PAUSE_OF_ALL_CLOCKS):
            cluster.create_tenant("other")  # It answers the gateway's watch, so that no revocation waits in its socket.
            time.sleep(0.5)
            for path in token_paths:
                status = admin.send_request("DELETE", path).status
                require_setup(200 <= status < 300, f"the deletion of path={path} has status={status}")
            time.sleep(6)
            connections = {path: client.open_raw_request("GET", path) for path, client in clients_by_path.items()}
        statuses = {path: read_status(connection) for path, connection in connections.items()}
        assert_behavior(set(statuses.values()) <= {401, 503}, f"the revoked tokens got statuses={statuses}")
        return f"the revoked tokens got statuses={statuses}"


if __name__ == "__main__":
    run_scenario(check_scenario)
