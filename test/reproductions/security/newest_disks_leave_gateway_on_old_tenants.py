#!/usr/bin/env python3
"""A stopped cluster starts on control disks that lack a revocation and a tenant. Tenants are created before the storage
nodes have started and reported the rollback. The control nodes then restart on their newest disks, as documented.

Fails if the gateway then accepts the revoked token or a token of the discarded history, or refuses a valid token.
With CERTKV_OMIT_TRIGGER=1, no tenant is created on the old disks.
"""
import os
import signal
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
DISCARDED_TENANT_COUNT = 0 if IS_TRIGGER_OMITTED else 3


def restart_control_nodes(cluster, label):
    for name in cluster.control_names:
        cluster.restore_data_directory(name, label)
    cluster.start_nodes(*cluster.control_names)


def check_scenario():
    with Cluster() as cluster:
        token = cluster.admin.send_request("POST", "/v1/admin/tenants/default/tokens", {}).parse_json()
        revoked = Client(cluster.port, token["token"])
        revoked.load_value("key", "value of tenant default")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "snapshot")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGCONT)
        status = cluster.admin.send_request("DELETE", f"/v1/admin/tenants/default/tokens/{token['id']}").status
        require_setup(status == 204, f"the revocation has {status=}")
        valid = cluster.create_tenant("valid")
        valid.load_value("key", "value of tenant valid")
        cluster.run_command("settings", "--repair-delay", "100s")  # Earlier releases detect only a lost epoch.
        time.sleep(2)
        cluster.kill_nodes(*cluster.names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "newest")

        restart_control_nodes(cluster, "snapshot")
        cluster.start_nodes("g0")
        require_setup(wait_until(cluster.get_status, 60), "no status after 60 s")
        responses = [cluster.admin.send_request("POST", "/v1/admin/tenants", {"name": f"discarded-{index}"}) for index in range(DISCARDED_TENANT_COUNT)]
        discarded = [Client(cluster.port, response.parse_json()["token"]) for response in responses if response.status == 201]
        cluster.start_nodes(*cluster.storage_names)
        require_setup(wait_until(lambda: b"accept-rollback" in cluster.admin.send_request("GET", "/v1/admin/status").body, 60), "no rollback is reported")

        cluster.kill_nodes(*cluster.control_names)
        restart_control_nodes(cluster, "newest")
        cluster.require_healthy()
        cluster.client.assert_writable("on the newest disks")
        time.sleep(6)  # A revocation holds within 5 s.
        results = [(response.status, response.body[:30] if response.status == 200 else b"") for response in (client.get_key("key") for client in (revoked, valid, *discarded))]
        summary = f"health={cluster.get_status().get('health')}; revoked={results[0]} valid={results[1]} discarded={results[2:]}"
        assert_behavior([status for status, _ in results] == [401, 200] + [401] * len(discarded), summary)
        return summary


run_scenario(check_scenario)
