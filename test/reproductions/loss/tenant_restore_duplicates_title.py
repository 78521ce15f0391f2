"""Neither `tenant restore` nor `tenant create` may give two namespaces one title. CERTKV_OMIT_TRIGGER=1 uses distinct titles."""
import collections
import os

from cluster import NAMESPACES_PATH, Cluster, assert_behavior, require_setup, run_scenario

SUFFIX = "-other" if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else ""


def check_titles_are_unique():
    with Cluster() as cluster:
        def create_with_title(name, title):
            status = cluster.admin.send_request("PUT", cluster.create_tenant(name).namespace_path, {"title": title}).status
            require_setup(status == 200, f"the rename to title={title} has status={status}")

        create_with_title("first", "Sessions")
        cluster.run_command("tenant", "delete", "first")
        create_with_title("second", "Sessions" + SUFFIX)
        cluster.run_command("tenant", "restore", "first", check=False)
        create_with_title("third", "cache" + SUFFIX)
        cluster.run_command("tenant", "create", "cache", check=False)
        counts = dict(collections.Counter(namespace["title"] for namespace in cluster.admin.send_request("GET", NAMESPACES_PATH).parse_json()["result"]))
        assert_behavior(max(counts.values()) == 1, f"titles have counts={counts}; expected 1 each")
        return f"counts={counts}"


run_scenario(check_titles_are_unique)
