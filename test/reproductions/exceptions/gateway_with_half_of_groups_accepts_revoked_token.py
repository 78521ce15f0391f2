#!/usr/bin/env python3
"""A gateway is cut off with a majority of one of two index groups, and a tenant is deleted on the root group's side.

Fails if that gateway accepts the tenant's token 70 s later. With CERTKV_OMIT_TRIGGER=1, there is no partition.
"""
import itertools
import os
import time

from cluster import ROOT_GROUP, Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from partition import enter_private_network, partition_nodes


def select_partition(cluster):
    """Returns 3 control nodes and an index group, which is the only group of which they are a majority."""
    voters = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
    for names in itertools.combinations(cluster.control_names, 3):
        group_ids = [group_id for group_id in voters if voters[group_id].issuperset(names)]
        if len(group_ids) == 1 and ROOT_GROUP not in group_ids:
            return names, group_ids[0]
    return require_setup(False, f"{voters=}; expected 3 nodes that are a majority of only one index group")


def check_scenario():
    enter_private_network()
    with Cluster(control_count=6, gateway_count=2, index_group_count=2, has_distinct_addresses=True) as cluster:
        names, group_id = select_partition(cluster)
        cluster.move_tenant("default", group_id)
        partitioned_client = Client(cluster.port + 1, cluster.client.token)
        partitioned_client.load_value("key", "value")
        start = time.monotonic()
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            partition_nodes(cluster, "g1", "s0", "s1", *names)

        def delete_tenant():
            cluster.admin.send_request("DELETE", "/v1/admin/tenants/default")
            return cluster.client.get_key("key").status == 401

        def is_token_refused():
            response = partitioned_client.put_key("key", "value")
            return response.status == 401 or b"may have missed a revocation" in response.body

        require_setup(wait_until(delete_tenant, 60), "the tenant was not deleted in 60 s")
        assert_behavior(wait_until(is_token_refused, 70), "the partitioned gateway accepts the token of the deleted tenant after 70 s")
        return f"both gateways refuse the token after {time.monotonic() - start:.0f} s"


run_scenario(check_scenario)
