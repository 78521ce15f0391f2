#!/usr/bin/env python3
"""A gateway with a new counts file is killed before its first report, while the totals have a report of an earlier file.
The next process reports those counts. A process with another new file reports too, and a copy of the first file then replaces that.

Fails if the tenant's total differs from its requests at any step. CERTKV_OMIT_TRIGGER=1 does not put the copy back.
"""
import os
import pathlib
import tempfile
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

GET_COUNT = 1  # More would give a report more time to precede the kill.
ATTEMPT_COUNT = 10
REPORT_NUMBER_OFFSET = 88
READ_COUNT_OFFSET = 256 + 128 + 8  # in the slot of the first tenant


def start_gateway(cluster):
    cluster.start_nodes("g0")
    require_setup(wait_until(lambda: cluster.client.send_request("GET", "/readyz").status == 200, 30), "the gateway is not ready after 30 s")


def send_gets(cluster):
    for _ in range(GET_COUNT):
        require_setup(cluster.client.get_key("key").status == 200, "a get failed")


def report_and_stop(cluster):
    """Returns read_count after the running gateway has reported every count."""
    cluster.require_healthy()
    time.sleep(1)
    cluster.restart_nodes("g0")  # The stop reports every count.
    cluster.require_healthy()
    read_count = cluster.admin.send_request("GET", "/v1/admin/usage").parse_json()["tenants"][0]["requests"]["read_count"]
    cluster.stop_nodes("g0")
    return read_count


def kill_before_first_report(cluster, path):
    """Returns the file's content, and the total that excludes its counts."""
    for _ in range(ATTEMPT_COUNT):
        start_gateway(cluster)
        read_count = report_and_stop(cluster)
        path.unlink()
        start_gateway(cluster)
        send_gets(cluster)
        cluster.kill_nodes("g0")
        content = path.read_bytes()
        if content[READ_COUNT_OFFSET] == GET_COUNT and content[REPORT_NUMBER_OFFSET] == 0:
            return content, read_count
    return require_setup(False, f"a report preceded each of {ATTEMPT_COUNT} kills")


def check_scenario():
    with tempfile.TemporaryDirectory() as os.environ["RUNTIME_DIRECTORY"], Cluster() as cluster:
        (path,) = pathlib.Path(os.environ["RUNTIME_DIRECTORY"]).iterdir()
        cluster.client.load_value("key", "value")
        cluster.stop_nodes("g0")
        old_content, expected_count = kill_before_first_report(cluster, path)
        expected_count += GET_COUNT
        start_gateway(cluster)
        read_count = report_and_stop(cluster)
        assert_behavior(read_count == expected_count, f"{read_count=} after the kill; expected {expected_count}")
        path.unlink()
        start_gateway(cluster)
        send_gets(cluster)
        expected_count += GET_COUNT
        report_and_stop(cluster)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            path.write_bytes(old_content)
        start_gateway(cluster)
        read_count = report_and_stop(cluster)
        assert_behavior(read_count == expected_count, f"{read_count=} after the copy; expected {expected_count}")
        return f"{read_count=}"


run_scenario(check_scenario)
