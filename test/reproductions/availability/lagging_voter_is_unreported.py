"""The link between an index group's leader and one of its 2 other voters is cut. Both still reach the root leader.

The group then needs the third voter, so `status --wait` must fail, and succeed once the link is back.
CERTKV_OMIT_TRIGGER=1 keeps the link. Needs nft, and a network namespace of its own.
"""
import os
import subprocess
import sys
import time

from cluster import (FIRST_INDEX_GROUP, ROOT_GROUP, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, require_setup,
                     run_scenario)

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def separate_leaders(cluster):
    for _ in range(10):
        cluster.require_healthy()
        time.sleep(6)  # The preferred leader takes over.
        leaders = cluster.get_leaders()
        if all(leaders.values()) and len(set(leaders.values())) == 2:
            return leaders
        cluster.restart_nodes(leaders.get(ROOT_GROUP) or "c0")
    return None


def check_scenario():
    if "--in-namespace" not in sys.argv:
        command = [*get_unshare_command(), sys.executable, __file__, "--in-namespace"]
        os.execvp(command[0], command)
    enable_private_loopback()
    with Cluster(has_distinct_addresses=True) as cluster:
        leaders = separate_leaders(cluster)
        require_setup(leaders, "one node leads both groups after 10 restarts")
        (voter,) = set(cluster.control_names) - set(leaders.values())
        addresses = f"{{ {cluster.get_source_ip(voter)}, {cluster.get_source_ip(leaders[FIRST_INDEX_GROUP])} }}"
        if not IS_TRIGGER_OMITTED:
            rules = f"table ip test {{ chain input {{ type filter hook input priority 0; ip saddr {addresses} ip daddr {addresses} drop; }}; }}"
            subprocess.run(["nft", "-f", "-"], text=True, check=True, input=rules)
        cluster.client.load_value("key", "value")
        time.sleep(15)
        require_setup(cluster.get_leaders() == leaders, f"the leaders are {cluster.get_leaders()}; expected {leaders}")
        health = cluster.get_status().get("health")
        assert_behavior(cluster.is_healthy() == IS_TRIGGER_OMITTED, f"15 s after the link of {voter=} was cut, {health=}")
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        assert_behavior(cluster.wait_until_healthy(60), "the cluster is not healthy 60 s after the link has returned")
        return health


run_scenario(check_scenario)
