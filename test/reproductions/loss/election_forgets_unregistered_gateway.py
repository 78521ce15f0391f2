#!/usr/bin/env python3
"""A new gateway that cannot reach the root leader's domain acknowledges puts and gets SIGTERM. The root leader restarts, and the gateway starts again.

Fails if `certkv status --wait` succeeds after the partition, and values still have 2 copies 20 s later.
CERTKV_OMIT_TRIGGER=1 omits the restart of the root leader.
"""
import collections
import glob
import os
import subprocess
import sys
import time

from cluster import (FIRST_INDEX_GROUP, ROOT_GROUP, Client, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, make_values, map_parallel,
                     require_setup, run_scenario)

NAMESPACE_FLAG = "--in-namespace"
IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def separate_leaders(cluster):
    """Returns the root leader, once another node leads the index group."""
    for _ in range(10):
        leaders = cluster.get_leaders()
        if leaders[ROOT_GROUP] != leaders[FIRST_INDEX_GROUP]:
            return leaders[ROOT_GROUP]
        cluster.kill_nodes(leaders[ROOT_GROUP])
        time.sleep(3)
        cluster.start_exited_nodes()
        cluster.require_healthy()
    require_setup(False, "one node leads both groups after 10 elections")


def count_copies(cluster, key):
    return len(cluster.admin.send_request("GET", f"/v1/admin/locate?tenant=default&key={key}").parse_json()["copies"])


def count_values_on_disk(cluster, name, values):
    content = b"".join(open(path, "rb").read() for path in glob.glob(f"{cluster.get_data_directory(name)}/*.segment"))
    return sum(value.encode() in content for value in values)


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, os.path.abspath(__file__), NAMESPACE_FLAG])
    enable_private_loopback()
    with Cluster(has_distinct_addresses=True) as cluster:
        root_leader = separate_leaders(cluster)
        domain_ips = ", ".join(cluster.get_source_ip(role + root_leader[1:]) for role in "cs")
        run_nft(f"""table ip partition {{ chain output {{ type filter hook output priority 0
                    ip saddr {cluster.get_source_ip('g1')} ip daddr {{ {domain_ips} }} ip protocol tcp reject with tcp reset; }}; }}""")
        cluster.issue_credentials("g1", "d1")
        cluster.start_nodes("g1")
        client = Client(cluster.port + 1, cluster.client.token, "default")
        client.load_value("first", "value")
        acknowledged = client.put_values(make_values("key", 200))
        require_setup(len(acknowledged) >= 100, f"acknowledged_count={len(acknowledged)}; expected at least 100")
        client.get_connection().close()
        cluster.stop_nodes("g1")
        time.sleep(3)
        print(f"before the restart: problems={cluster.get_status().get('problems')}")
        run_nft("delete table ip partition")
        if not IS_TRIGGER_OMITTED:
            cluster.restart_nodes(root_leader)
        cluster.start_nodes("g1")

        assert_behavior(cluster.run_command("status", "--wait", "60s", check=False), "status --wait failed 60 s after the partition")
        time.sleep(20)
        disk_counts = {name: count_values_on_disk(cluster, name, acknowledged.values()) for name in cluster.storage_names}
        copy_counts = dict(collections.Counter(map_parallel(lambda key: count_copies(cluster, key), acknowledged, 8)))
        summary = f"20 s after status --wait: health={cluster.get_status().get('health')} keys by copy count={copy_counts} values on disk={disk_counts}"
        assert_behavior(set(copy_counts) == {3}, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
