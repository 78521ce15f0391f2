#!/usr/bin/env python3
"""All control disks lose a revocation and a new tenant, but no other change. The other nodes run on, or restart too.

Fails if the revoked token works, or the tenant is absent, instead of a reported rollback; or if neither the newest disks
nor `accept-rollback` ends that. With CERTKV_OMIT_TRIGGER=1, the control nodes keep their disks.
"""
import os
import signal
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def reports_rollback(cluster):
    return b"accept-rollback" in cluster.admin.send_request("GET", "/v1/admin/status").body


def restart_on_copy(cluster, names, label):
    for name in cluster.control_names:
        cluster.restore_data_directory(name, label)
    cluster.start_nodes(*names)


def run_round(restarts_all_nodes, has_newest_disks):
    with Cluster(storage_count=6) as cluster:
        token = cluster.admin.send_request("POST", "/v1/admin/tenants/default/tokens", {}).parse_json()
        revoked = Client(cluster.port, token["token"])
        revoked.load_value("key", "value")
        time.sleep(3)
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
            cluster.save_data_directory(name, "snapshot")
            cluster.signal_node(name, signal.SIGCONT)
        status = cluster.admin.send_request("DELETE", f"/v1/admin/tenants/default/tokens/{token['id']}").status
        require_setup(status == 204, f"the revocation has {status=}")
        cluster.create_tenant("created")
        names = cluster.names if restarts_all_nodes else cluster.control_names
        cluster.kill_nodes(*names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "newest")
        restart_on_copy(cluster, names, "newest" if IS_TRIGGER_OMITTED else "snapshot")

        def has_verdict():
            assert_behavior(revoked.get_key("key").status != 200, f"the revoked token works; {restarts_all_nodes=}")
            return reports_rollback(cluster) or cluster.is_healthy()

        require_setup(wait_until(has_verdict, 60), "the cluster is not healthy after 60 s, and reports no rollback")
        if reports_rollback(cluster) and not has_newest_disks:
            cluster.run_command("group", "accept-rollback", "--yes")
            cluster.client.assert_writable("after accept-rollback")
            return "accepted"
        if reports_rollback(cluster):
            cluster.kill_nodes(*cluster.control_names)
            restart_on_copy(cluster, cluster.control_names, "newest")
        cluster.client.assert_writable("after the restart")
        statuses = revoked.get_key("key").status, cluster.admin.send_request("GET", "/v1/admin/tenants/created").status
        assert_behavior(statuses == (401, 200), f"the revoked token and the created tenant have {statuses=}; {restarts_all_nodes=}")
        return "kept"


run_scenario(lambda: [run_round(True, True), run_round(False, True), run_round(True, False)])
