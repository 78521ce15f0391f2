"""A killed gateway's runtime directory is copied. The next process reports those counts, and the copy then replaces the directory.

Fails if the tenant's total exceeds its requests. CERTKV_OMIT_TRIGGER=1 does not put the copy back.
"""
import os
import pathlib
import tempfile

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

GET_COUNT = 200


def get_counts(cluster):
    return cluster.admin.send_request("GET", "/v1/admin/usage").parse_json()["tenants"][0]["requests"]


def wait_for_report(cluster):
    """Returns read_count once the totals have a new put, and so every earlier get."""
    write_count = get_counts(cluster)["write_count"]

    def is_put_counted():
        cluster.client.load_value("key", "value")
        return get_counts(cluster)["write_count"] > write_count

    require_setup(wait_until(is_put_counted, 60), "no put was counted in 60 s")
    return get_counts(cluster)["read_count"]


def check_scenario():
    with tempfile.TemporaryDirectory() as os.environ["RUNTIME_DIRECTORY"], Cluster() as cluster:
        (path,) = pathlib.Path(os.environ["RUNTIME_DIRECTORY"]).iterdir()
        wait_for_report(cluster)
        cluster.restart_nodes("g0")  # The stop reports every put.
        cluster.require_healthy()
        for _ in range(GET_COUNT):
            require_setup(cluster.client.get_key("key").status == 200, "a get failed")
        cluster.kill_nodes("g0")
        old_content = path.read_bytes()
        cluster.start_nodes("g0")
        cluster.require_healthy()
        read_count = wait_for_report(cluster)
        require_setup(read_count == GET_COUNT, f"{read_count=} before the trigger; expected {GET_COUNT}")
        cluster.stop_nodes("g0")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            path.write_bytes(old_content)
        cluster.start_nodes("g0")
        cluster.require_healthy()
        read_count = wait_for_report(cluster)
        assert_behavior(read_count == GET_COUNT, f"{read_count=}; expected {GET_COUNT}")
        return f"{read_count=}"


run_scenario(check_scenario)
