"""The root group and one index group go back to before the purge of three tenants, and the operator accepts that. The other group is intact.

Fails if such a tenant is then active, by itself or after `tenant restore`, but cannot be written, or loses an acknowledged put when
another tenant's range moves. CERTKV_OMIT_TRIGGER=1 omits the purge.
"""
import os
import re
import time

from cluster import FIRST_INDEX_GROUP, ROOT_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
DOMAIN_COUNT = 3


class TwoCellCluster(Cluster):
    def run_command(self, *arguments, check=True):
        def assign_domain(argument):
            return re.sub(r"^(c\d),d(\d)", lambda match: f"{match[1]},d{int(match[2]) % DOMAIN_COUNT}", str(argument))

        return super().run_command(*map(assign_domain, arguments), check=check)


def get_state(cluster, name):
    response = cluster.admin.send_request("GET", f"/v1/admin/tenants/{name}")
    return response.parse_json()["state"] if response.status == 200 else response.status


def accept_lost_ranges(cluster, group_id):
    """The ranges of purged tenants are merged with their neighbors, so some may have moved into the restored group. Returns whether none is left."""
    reasons = " ".join(cluster.get_status().get("health", {}).get("reasons", ["route repair"]))
    for start, end in re.findall(r"--start='(\w*)' --end='(\w*)'", reasons):
        cluster.run_command("range", "move", "--accept-loss", f"--start={start}", f"--end={end}", "--group", group_id, check=False)
    return "--accept-loss" not in reasons and "route" not in reasons


def check_scenario():
    with TwoCellCluster(control_count=2 * DOMAIN_COUNT, index_group_count=2) as cluster:
        voters = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        restored_group, intact_group = FIRST_INDEX_GROUP, FIRST_INDEX_GROUP + 1
        restored_names = voters[ROOT_GROUP] | voters[restored_group]
        require_setup(len(voters[intact_group] & restored_names) <= 1, f"{voters=}; expected a majority of the last group on other nodes")
        tenants = {name: cluster.create_tenant(name) for name in ("in-restored-group", "in-intact-group", "deleted")}
        for name in ("default", *tenants):
            cluster.move_tenant(name, restored_group if name == "in-restored-group" else intact_group)
        cluster.run_command("tenant", "delete", "deleted")
        cluster.stop_nodes(*restored_names)
        for name in restored_names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*restored_names)
        cluster.require_healthy()
        if not IS_TRIGGER_OMITTED:
            for name in tenants:
                cluster.run_command("tenant", "delete", name)
            cluster.run_command("settings", "--tenant-retention", "1s")
            require_setup(wait_until(lambda: all(get_state(cluster, name) == 404 for name in tenants), 60), "the tenants were not purged in 60 s")
            time.sleep(3)  # A tenant is not found from the start of its purge.

        cluster.kill_nodes(*restored_names)
        for name in restored_names:
            cluster.restore_data_directory(name, "backup")
        cluster.start_nodes(*restored_names)
        require_setup(wait_until(lambda: "accept-rollback" in str(cluster.get_status().get("health")), 60), "the status reported no rollback in 60 s")
        cluster.run_command("group", "accept-rollback", "--yes")
        require_setup(wait_until(lambda: accept_lost_ranges(cluster, restored_group), 90), "the routes were not repaired in 90 s")
        cluster.client.assert_writable("after accept-rollback")
        cluster.run_command("tenant", "restore", "deleted", check=False)
        time.sleep(10)
        put_statuses = {name: tenant.put_key("key", "value").status for name, tenant in tenants.items()}
        require_setup(wait_until(lambda: cluster.move_tenant("default", restored_group, check=False), 60), "the move failed for 60 s")
        time.sleep(3)
        results = {name: (get_state(cluster, name), put_statuses[name], tenant.get_key("key").status) for name, tenant in tenants.items()}
        assert_behavior(all(result[0] != "active" or result[1:] == (200, 200) for result in results.values()), f"state, put and get are {results}")
        return results


if __name__ == "__main__":
    run_scenario(check_scenario)
