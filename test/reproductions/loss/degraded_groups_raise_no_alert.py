"""A storage node is killed while the root group has no leader. Fails unless some node exports the degraded placement groups."""
import re
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_value("key", "value")
        cluster.kill_nodes("c1", "c2")
        time.sleep(5)
        cluster.kill_nodes("s0")
        time.sleep(10)
        responses = [cluster.admin.send_request("GET", f"/metrics{query}") for query in ("", "?node=c0", "?node=s1", "?node=s2")]
        statuses = [response.status for response in responses]
        require_setup(set(statuses) == {200}, f"the scrapes have {statuses=}")
        is_exported = any(re.search(rb"^certkv_cluster_degraded_placement_groups [1-9]", response.body, re.MULTILINE) for response in responses)
        assert_behavior(is_exported, "every placement group lacks a member, but no node exports the metric of PlacementGroupsDegraded")
        return "the degraded placement groups are exported"


run_scenario(check_scenario)
