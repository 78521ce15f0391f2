"""A namespace is renamed to the title "staging" before a backup. `restore --tenant shop --into staging` then creates a tenant.

Fails if two namespaces have one title. CERTKV_OMIT_TRIGGER=1 renames the namespace after the backup.
"""
import os

from cluster import NAMESPACES_PATH, Cluster, assert_behavior, require_setup, run_scenario

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"


def rename_namespace(cluster):
    status = cluster.admin.send_request("PUT", f"{NAMESPACES_PATH}/default", {"title": "staging"}).status
    require_setup(status == 200, f"the rename has status={status}")


def check_scenario():
    with Cluster() as cluster:
        cluster.create_tenant("shop").load_value("key", "value")
        if HAS_TRIGGER:
            rename_namespace(cluster)
        cluster.run_command("backup", "create", "repository")
        if not HAS_TRIGGER:
            rename_namespace(cluster)
        cluster.run_command("restore", "repository", "--tenant", "shop", "--into", "staging", check=False)
        titles = {entry["id"]: entry["title"] for entry in cluster.admin.send_request("GET", NAMESPACES_PATH).parse_json()["result"]}
        assert_behavior(len(set(titles.values())) == len(titles), f"titles={titles}; expected no duplicate")
        return f"titles={titles}"


run_scenario(check_scenario)
