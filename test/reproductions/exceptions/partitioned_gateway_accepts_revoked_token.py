#!/usr/bin/env python3
"""A gateway is cut off with a majority of the only index group, and a tenant is deleted on the root group's side.

Fails if that gateway accepts the tenant's token 70 s later. With CERTKV_OMIT_TRIGGER=1, there is no partition.
"""
import os

from cluster import FIRST_INDEX_GROUP, ROOT_GROUP, Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until
from partition import enter_private_network, partition_nodes


def check_scenario():
    enter_private_network()
    with Cluster(control_count=6, gateway_count=2, has_distinct_addresses=True) as cluster:
        partitioned_client = Client(cluster.port + 1, cluster.client.token)
        partitioned_client.load_value("key", "value")
        voters = {group["id"]: group["voters"] for group in cluster.get_status()["groups"]}
        index_majority = sorted(voters[FIRST_INDEX_GROUP], key=lambda name: name in voters[ROOT_GROUP])[:3]
        require_setup(index_majority[0] not in voters[ROOT_GROUP], f"{voters=}; expected an index voter outside the root group")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            partition_nodes(cluster, "g1", "s0", "s1", *index_majority)

        def delete_tenant():
            cluster.admin.send_request("DELETE", "/v1/admin/tenants/default")
            return cluster.client.get_key("key").status == 401

        require_setup(wait_until(delete_tenant, 60), "the tenant was not deleted in 60 s")
        is_refused = wait_until(lambda: all(partitioned_client.put_key("key", "value").status != 200 for _ in range(3)), 70)
        assert_behavior(is_refused, "the partitioned gateway accepts puts of the deleted tenant after 70 s")
        return "both gateways refuse the token"


if __name__ == "__main__":
    run_scenario(check_scenario)
