#!/usr/bin/env python3
"""A gateway with a new counts file is killed before its first report, and the file is copied. The next process reports
those counts, and the copy then replaces the file.

Fails if the tenant's total exceeds its requests. CERTKV_OMIT_TRIGGER=1 does not put the copy back.
"""
import os
import pathlib
import tempfile
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

GET_COUNT = 10
ATTEMPT_COUNT = 3  # A report can precede the kill.


def get_counts(cluster):
    return cluster.admin.send_request("GET", "/v1/admin/usage").parse_json()["tenants"][0]["requests"]


def restart_with_file(cluster, path, content):
    """Returns read_count after the gateway has reported the counts in content."""
    path.write_bytes(content)
    cluster.start_nodes("g0")
    cluster.require_healthy()
    time.sleep(1)
    cluster.restart_nodes("g0")  # The stop reports every count.
    cluster.require_healthy()
    read_count = get_counts(cluster)["read_count"]
    cluster.stop_nodes("g0")
    return read_count


def check_scenario():
    with tempfile.TemporaryDirectory() as os.environ["RUNTIME_DIRECTORY"], Cluster() as cluster:
        (path,) = pathlib.Path(os.environ["RUNTIME_DIRECTORY"]).iterdir()
        cluster.client.load_value("key", "value")
        cluster.stop_nodes("g0")
        for attempt in range(1, ATTEMPT_COUNT + 1):
            path.unlink()
            cluster.start_nodes("g0")
            require_setup(wait_until(lambda: cluster.client.send_request("GET", "/readyz").status == 200, 30), "the gateway is not ready after 30 s")
            for _ in range(GET_COUNT):
                require_setup(cluster.client.get_key("key").status == 200, "a get failed")
            cluster.kill_nodes("g0")
            old_content = path.read_bytes()
            read_count = restart_with_file(cluster, path, old_content)
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                read_count = restart_with_file(cluster, path, old_content)
            assert_behavior(read_count <= attempt * GET_COUNT, f"{read_count=}; expected {attempt * GET_COUNT}")
        return f"{read_count=}"


run_scenario(check_scenario)
