#!/usr/bin/env python3
"""One of two gateways stands still for 20 s, with a put in progress. Meanwhile the key is overwritten, a tenant is deleted
and recreated, and a token is revoked. It is suspended first, and then paused as a virtual machine: its wall clock steps
at once, 3 s late, or never. During a last pause, the control nodes restart in turn, and only the deletion waits.

Fails if the old put or the old deletion takes effect, if the revoked token reads, or if the gateway does not recover.
"""
import signal
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, PAUSE_WITH_WALL_STEP, SUSPENSION, pause_machines, read_status, set_clocks_back

PAUSE_SECONDS = 20
TOKENS_PATH = "/v1/admin/tenants/default/tokens"


def list_faults(cluster, kind, is_wall_clock_corrected, tenant_name):
    client, admin = cluster.client, cluster.admin
    cluster.create_tenant(tenant_name)
    token = admin.send_request("POST", TOKENS_PATH, {}).parse_json()
    paused_client, paused_admin, revoked_client = (Client(cluster.port + 1, text) for text in (client.token, admin.token, token["token"]))
    revoked_client.load_value("secret", "before")
    time.sleep(2)

    # The gateway has read this put, and waits for the storage nodes when the pause begins.
    for name in cluster.storage_names:
        cluster.signal_node(name, signal.SIGSTOP)
    old_put = paused_client.open_raw_request("PUT", "/v1/keys/order", "Content-Length: 3", body=b"old")
    time.sleep(0.2)
    with pause_machines(cluster, ["g1"], PAUSE_SECONDS, kind):
        for name in cluster.storage_names:
            cluster.signal_node(name, signal.SIGCONT)
        # This request waits in the gateway's socket. The clients repeat both on the other gateway.
        old_deletion = paused_admin.open_raw_request("DELETE", f"/v1/admin/tenants/{tenant_name}")
        client.load_value("order", "old")
        client.load_value("order", "new")
        for path in (f"/v1/admin/tenants/{tenant_name}", f"{TOKENS_PATH}/{token['id']}"):
            status = admin.send_request("DELETE", path).status
            require_setup(200 <= status < 300, f"the deletion of path={path} has status={status}")
        recreated_client = cluster.create_tenant(tenant_name)
        recreated_client.load_value("cart", "data")
        client.load_value("secret", "after the revocation")
        time.sleep(6)
        revoked_reads = {path: revoked_client.open_raw_request("GET", path) for path in ("/v1/keys/secret", "/v1/keys")}

    faults = [f"the revoked token got status={status} for path={path}"
              for path, connection in revoked_reads.items() if (status := read_status(connection)) not in (401, 503)]
    print(f"after {kind.description}: the old put has status={read_status(old_put)}, and the old deletion status={read_status(old_deletion)}")
    time.sleep(3)
    if is_wall_clock_corrected:
        set_clocks_back(cluster, "g1", wall_seconds=-PAUSE_SECONDS)
    if client.wait_for_reads({"order": "new"}) != {"correct": 1}:
        faults.append("the old put replaced a later one")
    if recreated_client.get_key("cart").status == 401:
        faults.append("the old deletion deleted the recreated tenant")
    if not wait_until(lambda: paused_client.put_key("check", "value").status == 200, 20):
        faults.append("the gateway refused puts for 20 s")
    return [f"after {kind.description}, {fault}" for fault in faults]


def list_faults_after_restarts(cluster):
    cluster.create_tenant("restarted")
    time.sleep(6)
    with pause_machines(cluster, ["g1"], PAUSE_SECONDS + 10, PAUSE_OF_ALL_CLOCKS):
        old_deletion = Client(cluster.port + 1, cluster.admin.token).open_raw_request("DELETE", "/v1/admin/tenants/restarted")
        require_setup(cluster.admin.send_request("DELETE", "/v1/admin/tenants/restarted").status == 200, "the deletion failed")
        cluster.create_tenant("restarted")
        for name in cluster.control_names:
            cluster.restart_nodes(name)
            time.sleep(4)
    status = read_status(old_deletion)
    return [] if status == 503 else [f"after a restart of the control nodes, the old deletion got status={status}"]


def check_scenario():
    with Cluster(gateway_count=2) as cluster:
        variants = [(SUSPENSION, False), (PAUSE_WITH_WALL_STEP, False), (PAUSE_OF_ALL_CLOCKS, True), (PAUSE_OF_ALL_CLOCKS, False)]
        faults = [fault for index, variant in enumerate(variants) for fault in list_faults(cluster, *variant, f"shop-{index}")]
        faults += list_faults_after_restarts(cluster)
        assert_behavior(not faults, "; ".join(faults))
        return "no old write took effect, and no revoked token read, after any of 5 kinds of pauses"


if __name__ == "__main__":
    run_scenario(check_scenario)
