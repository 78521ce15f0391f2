#!/usr/bin/env python3
"""A stopped cluster's control nodes start after a repeated `control init`, and a provisioning job creates tenants before the storage nodes
have started. The rollback is reported, and the control nodes restart on their newest disks, as documented.

Fails if the gateway then refuses a valid token, or acknowledges a put with a token of the discarded history, which a restart makes unreadable.
The discarded tenant directory must reach the version of the true one. With CERTKV_OMIT_TRIGGER=1, no tenant is created after the repeated initialization.
"""
import os
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

DISCARDED_TENANT_COUNT = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 5


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_value("key", "value")
        time.sleep(2)
        cluster.stop_nodes(*cluster.names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "newest")
            cluster.remove_data_directory(name)
            cluster.initialize_control_node(name)
        cluster.start_nodes(*cluster.control_names, "g0")
        require_setup(wait_until(cluster.get_status, 60), "no status after 60 s")
        responses = [cluster.admin.send_request("POST", "/v1/admin/tenants", {"name": f"discarded-{index}"}) for index in range(DISCARDED_TENANT_COUNT)]
        discarded = [Client(cluster.port, response.parse_json()["token"]) for response in responses if response.status == 201]
        cluster.start_nodes(*cluster.storage_names)
        require_setup(wait_until(lambda: b"accept-rollback" in cluster.admin.send_request("GET", "/v1/admin/status").body, 60), "no rollback is reported")

        cluster.stop_nodes(*cluster.control_names)
        for name in cluster.control_names:
            cluster.restore_data_directory(name, "newest")
        cluster.start_nodes(*cluster.control_names)
        cluster.require_healthy()
        time.sleep(10)
        valid_status, health = cluster.client.get_key("key").status, cluster.get_status().get("health")
        put_statuses = [client.put_key("later", "value").status for client in discarded]
        cluster.clear_gateway_cache()
        cluster.client.assert_readable({"key": "value"}, "after a restart of the gateway")
        get_statuses = [client.get_key("later").status for client in discarded]
        summary = f"{health=}; a valid token has status={valid_status}; discarded tokens have {put_statuses=}, and after a restart of the gateway {get_statuses=}"
        assert_behavior(valid_status == 200 and 200 not in put_statuses, summary)
        return summary


run_scenario(check_scenario)
