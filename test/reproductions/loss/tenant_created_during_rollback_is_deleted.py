"""The root group goes back to before the creation and purge of a tenant, and one index group is intact. A client retries a tenant's creation while the root group starts.

Fails if that creation is acknowledged, and the cluster later deletes the tenant by itself. CERTKV_OMIT_TRIGGER=1 omits the earlier tenant's purge.
"""
import os
import time

from cluster import FIRST_INDEX_GROUP, ROOT_GROUP, assert_behavior, require_setup, run_scenario, wait_until
from rollback_past_purge_revives_tenant import DOMAIN_COUNT, TwoCellCluster, accept_lost_ranges, get_state

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def create_tenant_with_retries(cluster):
    deadline = time.monotonic() + 60
    while (response := cluster.admin.send_request("POST", "/v1/admin/tenants", {"name": "new"})).status not in (201, 409):
        require_setup(time.monotonic() < deadline, f"the creation has status={response.status} after 60 s")
        time.sleep(0.02)
    return response


def check_scenario():
    with TwoCellCluster(control_count=2 * DOMAIN_COUNT, index_group_count=2) as cluster:
        voters = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        restored_group, intact_group = FIRST_INDEX_GROUP, FIRST_INDEX_GROUP + 1
        restored_names = voters[ROOT_GROUP] | voters[restored_group]
        require_setup(len(voters[intact_group] & restored_names) <= 1, f"{voters=}; expected a majority of the last group on other nodes")
        cluster.stop_nodes(*restored_names)
        for name in restored_names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*restored_names)
        cluster.require_healthy()
        cluster.create_tenant("temporary")
        cluster.run_command("settings", "--tenant-retention", "1s")
        if not IS_TRIGGER_OMITTED:
            cluster.run_command("tenant", "delete", "temporary")
            require_setup(wait_until(lambda: get_state(cluster, "temporary") == 404, 60), "the tenant was not purged in 60 s")
        time.sleep(3)  # A tenant is not found from the start of its purge.

        cluster.kill_nodes(*restored_names)
        for name in restored_names:
            cluster.restore_data_directory(name, "backup")
        cluster.start_nodes(*restored_names)
        creation = create_tenant_with_retries(cluster)
        require_setup(wait_until(lambda: "root group lacks" in str(cluster.get_status().get("health")), 60), "the status reported no rollback in 60 s")
        cluster.run_command("group", "accept-rollback", "--yes")
        require_setup(wait_until(lambda: accept_lost_ranges(cluster, restored_group), 90), "the routes were not repaired in 90 s")
        cluster.client.assert_writable("after accept-rollback")
        later = cluster.create_tenant("later")
        time.sleep(10)
        states = {name: get_state(cluster, name) for name in ("default", "new", "later")}
        later.assert_writable("a tenant created after accept-rollback")
        is_restored = cluster.run_command("tenant", "restore", "new", check=False)
        assert_behavior(creation.status != 201 or states["new"] == "active", f"the creation had status=201, and nobody deleted the tenant; {states=} {is_restored=}")
        return f"creation has status={creation.status}; {states=}"


run_scenario(check_scenario)
