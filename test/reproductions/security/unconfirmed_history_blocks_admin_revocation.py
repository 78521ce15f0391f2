#!/usr/bin/env python3
"""All control nodes restart while the storage nodes are down. An operator revokes a second admin token.

Fails if the revocation is refused for 30 s while that token still changes settings.
With CERTKV_OMIT_TRIGGER=1, the control nodes do not restart.
"""
import os

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until


def check_scenario(settings):
    with Cluster() as cluster:
        token = cluster.admin.send_request("POST", "/v1/admin/tokens", {}).parse_json()
        cluster.kill_nodes(*cluster.storage_names)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.kill_nodes(*cluster.control_names)
            cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(cluster.get_status, 60), "the root group has no leader after 60 s")
        is_revoked = wait_until(lambda: cluster.admin.send_request("DELETE", f"/v1/admin/tokens/{token['id']}").status in (204, 404), 30)
        status = Client(cluster.port, token["token"]).send_request("PATCH", "/v1/admin/settings", settings).status
        assert_behavior(is_revoked or status != 200, f"the revocation was refused for 30 s, and a change of settings with that token has {status=}")
        return f"{is_revoked=}, and a change of settings with that token has {status=}"


if __name__ == "__main__":
    run_scenario(lambda: check_scenario({"tenant_retention": "1h"}))
