#!/usr/bin/env python3
"""The root leader is paused and cut off from the other voters. A gateway restarts, reports to the new leader, and is killed with
unreported counts. Its next process reaches only the deposed leader, which then resumes. The partition ends after 4 s.

Fails if the totals lack those counts. With CERTKV_OMIT_TRIGGER=1, the deposed leader is restarted instead. Needs unshare, ip and nft.
"""
import os
import signal
import subprocess
import sys
import tempfile
import time

from cluster import ROOT_GROUP, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, require_setup, run_scenario, wait_until

NAMESPACE_FLAG = "--in-network-namespace"
HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
GET_COUNT, ROUND_COUNT = 200, 3


def drop_packets(cluster, first_name, other_names):
    pairs = [pair for other in other_names for pair in ((first_name, other), (other, first_name))]
    rules = "".join(f"ip saddr {cluster.get_source_ip(source)} ip daddr {cluster.get_source_ip(destination)} drop\n" for source, destination in pairs)
    subprocess.run(["nft", "-f", "-"], input=f"table ip test {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n", text=True, check=True)


def get_counts(cluster):
    responses = []
    require_setup(wait_until(lambda: responses.append(cluster.admin.send_request("GET", "/v1/admin/usage")) or responses[-1].status == 200, 60), "no usage in 60 s")
    return responses[-1].parse_json()["tenants"][0]["requests"]


def wait_for_report(cluster):
    """Returns read_count once the totals have two more reports, and so every earlier get."""
    for _ in range(2):
        write_count = get_counts(cluster)["write_count"]
        require_setup(wait_until(lambda: cluster.client.load_value("key", "value") or get_counts(cluster)["write_count"] > write_count, 60), "no put was counted in 60 s")
    return get_counts(cluster)["read_count"]


def run_round(cluster):
    require_setup(wait_until(lambda: cluster.get_leaders().get(ROOT_GROUP), 30), "the root group has no leader")
    leader = cluster.get_leaders()[ROOT_GROUP]
    followers = [name for name in cluster.control_names if name != leader]
    cluster.signal_node(leader, signal.SIGSTOP)
    drop_packets(cluster, leader, followers)
    cluster.kill_nodes("g0")
    cluster.start_nodes("g0")
    wait_for_report(cluster)
    time.sleep(0.5)
    cluster.kill_nodes("g0")  # The next process's first report takes the remaining puts.
    cluster.start_nodes("g0")
    wait_for_report(cluster)
    for _ in range(GET_COUNT):
        require_setup(cluster.client.get_key("key").status == 200, "a get failed")
    time.sleep(0.1)
    cluster.kill_nodes("g0")
    drop_packets(cluster, "g0", followers)
    cluster.start_nodes("g0")
    time.sleep(3)
    if HAS_TRIGGER:
        cluster.signal_node(leader, signal.SIGCONT)
    else:
        cluster.kill_nodes(leader)
        cluster.start_nodes(leader)
    time.sleep(4)
    subprocess.run(["nft", "delete", "table", "ip", "test"], check=True)
    cluster.require_healthy()


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, os.path.abspath(__file__), NAMESPACE_FLAG])
    enable_private_loopback()
    with tempfile.TemporaryDirectory() as os.environ["RUNTIME_DIRECTORY"], Cluster(has_distinct_addresses=True) as cluster:
        wait_for_report(cluster)
        for round_number in range(1, ROUND_COUNT + 1):
            run_round(cluster)
            read_count = wait_for_report(cluster)
            assert_behavior(read_count == round_number * GET_COUNT, f"{read_count=} after {round_number=}; expected {round_number * GET_COUNT}")
        return f"{read_count=}"


if __name__ == "__main__":
    run_scenario(check_scenario)
