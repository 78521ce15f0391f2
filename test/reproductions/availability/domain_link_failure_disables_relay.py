#!/usr/bin/env python3
"""Only the link between two of 5 domains is down. One has the root leader and a gateway, the other an index group's leader.

Fails if that gateway refuses the group's keys, although it reaches 4 of 5 voters and another gateway serves them.
CERTKV_OMIT_TRIGGER=1 keeps the link between the two control nodes. Needs unshare, ip and nft.
"""
import os
import subprocess
import sys
import time

from cluster import ROOT_GROUP, Client, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, require_setup, run_scenario, wait_until

NAMESPACE_FLAG = "--in-network-namespace"
HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
INDEX_GROUP, OBSERVATION_SECONDS = 3, 40


def drop_packets(cluster, first_names, second_names):
    pairs = [pair for first in first_names for second in second_names for pair in ((first, second), (second, first))]
    rules = "".join(f"ip saddr {cluster.get_source_ip(source)} ip daddr {cluster.get_source_ip(destination)} drop\n" for source, destination in pairs)
    subprocess.run(["nft", "-f", "-"], input=f"table ip test {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n", text=True, check=True)


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, os.path.abspath(__file__), NAMESPACE_FLAG])
    enable_private_loopback()
    with Cluster(control_count=5, storage_count=5, gateway_count=2, index_group_count=2, has_distinct_addresses=True) as cluster:
        cluster.move_tenant("default", INDEX_GROUP)
        client = Client(cluster.port + 1, cluster.client.token)
        client.load_value("key", "value")
        leaders = {}

        def has_distinct_leaders():
            leaders.update(cluster.get_leaders())
            return leaders.get(ROOT_GROUP) and leaders.get(INDEX_GROUP) not in (None, "", leaders[ROOT_GROUP])

        require_setup(wait_until(has_distinct_leaders, 60), f"group {INDEX_GROUP} has no leader of its own")
        root_leader, index_leader = leaders[ROOT_GROUP], leaders[INDEX_GROUP]
        drop_packets(cluster, ["g1", "s" + root_leader[1:], *([root_leader] if HAS_TRIGGER else [])], [index_leader, "s" + index_leader[1:]])
        start, failure_seconds = time.monotonic(), []
        while time.monotonic() - start < OBSERVATION_SECONDS:
            if client.get_key("key").status != 200:
                failure_seconds.append(round(time.monotonic() - start))
                require_setup(cluster.client.get_key("key").status == 200, "the gateway with all links fails too")
            time.sleep(0.2)
        assert_behavior(len(failure_seconds) < 2, f"consecutive gets failed at seconds={failure_seconds} after the link failed; expected a relay within about 5 s")
        return f"failure_seconds={failure_seconds}"


if __name__ == "__main__":
    run_scenario(check_scenario)
