#!/usr/bin/env python3
"""A gateway is cut off with one control node, and an admin token is revoked on the other side.

Fails if that gateway shows the status to the token 70 s later. With CERTKV_OMIT_TRIGGER=1, there is no partition.
"""
import os

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from partition import enter_private_network, partition_nodes


def check_scenario():
    enter_private_network()
    with Cluster(gateway_count=2, has_distinct_addresses=True) as cluster:
        created = cluster.admin.send_request("POST", "/v1/admin/tokens", {}).parse_json()

        def is_accepted(port):
            return any(Client(port, created["token"]).send_request("GET", "/v1/admin/status").status == 200 for _ in range(3))

        require_setup(wait_until(lambda: is_accepted(cluster.port + 1), 20), "the new token was refused for 20 s")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            partition_nodes(cluster, "g1", "c2")
        require_setup(wait_until(lambda: cluster.admin.send_request("DELETE", f"/v1/admin/tokens/{created['id']}").status in (204, 404), 60),
                      "the token was not revoked in 60 s")
        assert_behavior(wait_until(lambda: not is_accepted(cluster.port + 1), 70), "the partitioned gateway shows the status to the revoked token after 70 s")
        return "the gateway refuses the token"


if __name__ == "__main__":
    run_scenario(check_scenario)
