"""Puts that wait for an index group without a majority must leave memory for the puts of a tenant in a healthy group."""
import collections
import itertools
import os
import threading
import time

from cluster import MIB, ROOT_GROUP, Cluster, assert_behavior, require_setup, run_scenario, start_thread

TENANT_COUNT = 60


def check_healthy_group():
    with Cluster(control_count=8, index_group_count=3) as cluster:
        voters = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        failures = [(names, [group for group in voters if len(voters[group] - set(names)) < 3]) for names in itertools.combinations(cluster.control_names, 3)]
        failures = [(names, groups[0]) for names, groups in failures if len(groups) == 1 and groups != [ROOT_GROUP]]
        require_setup(failures, f"no 3 nodes are a majority of exactly one index group: voters={voters}")
        names, failed_group = failures[0]
        tenants = [cluster.create_tenant(f"tenant-{index}") for index in range(TENANT_COUNT)]
        require_setup(cluster.admin.send_request("POST", "/v1/admin/ranges/move", {"group_id": failed_group}).status == 204, "the move of all keys failed")
        cluster.move_tenant("default", max(set(voters) - {failed_group}))
        cluster.kill_nodes(*names)
        cluster.client.assert_writable("after the kill")
        value, is_finished = os.urandom(12 * MIB), threading.Event()

        def put_repeatedly(index):
            time.sleep(9 * index / TENANT_COUNT)
            while not is_finished.wait(0.1):
                tenants[index].put_key("key", value)

        for index in range(TENANT_COUNT):
            start_thread(put_repeatedly, index)
        time.sleep(11)
        statuses = dict(collections.Counter(cluster.client.put_key("key", value * 2).status for _ in range(5)))
        is_finished.set()
        assert_behavior(set(statuses) == {200}, f"puts of 24 MiB to the healthy group have statuses={statuses}; expected only 200")
        return f"statuses={statuses}"


run_scenario(check_healthy_group)
