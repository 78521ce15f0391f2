"""Each control node sends at 6 Mbit/s. Fails unless a tenant with long keys and metadata can move to another group."""
import os
import subprocess

from cluster import Cluster, assert_behavior, require_setup, run_scenario
from large_cluster import IS_TRIGGER_OMITTED, enter_network_namespace, limit_links


def check_scenario():
    # The link's queue holds 37,500 bytes. It would drop every offloaded packet of 64 KiB, which limits a connection to 7 KB/s.
    subprocess.run(["ip", "link", "set", "lo", "gso_max_segs", "1"], check=True)
    with Cluster(index_group_count=2, has_distinct_addresses=True) as cluster:
        values = {os.urandom(500).hex(): "value" for _ in range(800)}
        cluster.client.load_values(values, metadata={"padding": os.urandom(490).hex()})
        source = max(cluster.get_status()["groups"], key=lambda group: group.get("key_count", 0))
        require_setup(source["key_count"] == len(values), f"the keys are not in one group: {source}")
        if not IS_TRIGGER_OMITTED:
            limit_links([{"source_ip": cluster.get_source_ip(name)} for name in cluster.control_names], "src", 6)
        assert_behavior(cluster.move_tenant("default", 5 - source["id"], check=False), "the move failed")
        cluster.client.assert_readable(values, "after the move")
        return "the range has moved"


enter_network_namespace()
run_scenario(check_scenario)
