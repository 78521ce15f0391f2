"""`certkv restore` recreates a deleted namespace under a title that another namespace now has.

CERTKV_OMIT_TRIGGER=1 gives the second namespace another title.
"""
import collections
import os

from cluster import NAMESPACES_PATH, Cluster, assert_behavior, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"


def check_scenario():
    with Cluster() as cluster:
        def create_namespace(title):
            response = cluster.admin.send_request("POST", NAMESPACES_PATH, {"title": title})
            require_setup(response.status == 200, f"creation of title={title} has status={response.status} body={response.body[:200]}")
            return response.parse_json()["result"]["id"]

        def list_namespaces():
            return {entry["id"]: entry["title"] for entry in cluster.admin.send_request("GET", NAMESPACES_PATH).parse_json()["result"]}

        first_id = create_namespace("My Site")
        cluster.run_command("backup", "create", "repository")
        cluster.run_command("tenant", "delete", first_id)
        cluster.run_command("tenant", "set", create_namespace("New Site"), "--title", "My Site" if HAS_TRIGGER else "Other Site")
        if not cluster.run_command("restore", "repository", "--tenant", first_id, check=False):
            return "the restore was refused"
        require_setup(wait_until(lambda: first_id in list_namespaces(), 30), "the restored namespace is not listed after 30 s")
        namespaces = list_namespaces()
        assert_behavior(max(collections.Counter(namespaces.values()).values()) == 1, f"namespaces={namespaces}; expected unique titles")
        return f"namespaces={namespaces}"


run_scenario(check_scenario)
