#!/usr/bin/env python3
"""A tenant that is below its quota must not get 403 quota_exceeded, also while one Raft group has no majority.

The tenant fills its quota, and 3 of 8 control nodes are killed, so that exactly one group loses its majority.
Variant `root` (default): that is the root group, and the tenant deletes all of its keys.
Variant `index`: it is an index group that owns an empty range of the tenant, and the operator raises the quota to 1 GiB.
CERTKV_OMIT_TRIGGER=1 kills only 2 of those nodes.
"""
import itertools
import os
import sys
import time

from cluster import ROOT_GROUP, Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

KILLED_NODE_COUNT = 2 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 3
IS_ROOT_VARIANT = sys.argv[1:] != ["index"]
QUOTA_BYTES, TIMEOUT_SECONDS = 10_000, 30
TENANT_PATH = "/v1/admin/tenants/limited"


def select_voters(voters, failed_group, surviving_groups):
    """Returns 3 voters of failed_group whose loss leaves a majority in each of surviving_groups, or None."""
    return next((names for names in itertools.combinations(sorted(voters[failed_group]), 3)
                 if all(len(voters[group] - set(names)) >= 3 for group in surviving_groups)), None)


def check_put_below_quota():
    with Cluster(control_count=8, index_group_count=3) as cluster:
        client, values = cluster.create_tenant("limited", quota_bytes=QUOTA_BYTES), make_values("key", 12, 1000)
        voters = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        index_groups = sorted(set(voters) - {ROOT_GROUP})
        if IS_ROOT_VARIANT:
            names = select_voters(voters, ROOT_GROUP, index_groups)
        else:
            for failed_group, serving_group in itertools.permutations(index_groups, 2):
                if names := select_voters(voters, failed_group, [ROOT_GROUP, serving_group]):
                    break
            cluster.move_tenant("limited", serving_group)
            cluster.run_command("range", "move", "--tenant", "limited", "--start", "z", "--group", failed_group)
        require_setup(names, f"no 3 nodes are a majority of only the selected group: voters={voters}")
        client.load_values(values)
        require_setup(wait_until(lambda: cluster.admin.send_request("GET", TENANT_PATH).parse_json().get("is_over_quota"), 20), "is_over_quota is false after 20 s")
        time.sleep(1)
        cluster.kill_nodes(*names[:KILLED_NODE_COUNT])
        client.assert_readable(values, "after the kill")
        if IS_ROOT_VARIANT:
            require_setup(wait_until(lambda: client.send_request("DELETE", "/v1/keys?all=true").status == 200, 30), "the prefix delete failed for 30 s")
            state = f"usage={client.send_request('GET', '/v1/usage').body.decode()}"
        else:
            require_setup(wait_until(lambda: cluster.admin.send_request("PATCH", TENANT_PATH, {"quota_bytes": 1 << 30}).status == 200, 30), "the quota change failed for 30 s")
            state = "value_bytes=12000 and a quota of 1 GiB"
        wait_until(lambda: client.put_key("new", "value").status == 200, TIMEOUT_SECONDS)
        response = client.put_key("new", "value")
        assert_behavior(response.status == 200 or response.status == 503 and not IS_ROOT_VARIANT,
                        f"with {state}, a put has status={response.status} after {TIMEOUT_SECONDS} s: {response.body.decode()}")
        return f"with {state}, a put has status={response.status}"


run_scenario(check_put_below_quota)
