#!/usr/bin/env python3
"""The outage of one index group must not fail the requests of a tenant whose keys are all in a healthy group.

Trigger: 3 of 8 control nodes are killed, so that one index group has no majority. Each of 1,000 tenants, a third in that group,
lists its keys, with one request in progress and 1 s between requests. CERTKV_OMIT_TRIGGER=1 kills only 2 of the nodes.
"""
import collections
import itertools
import os
import threading
import time

from cluster import MIB, ROOT_GROUP, Cluster, assert_behavior, map_parallel, require_setup, run_scenario, start_thread

KILLED_NODE_COUNT = 2 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 3
TENANT_COUNT = 1000  # Tenant ids are random, so about a third are in each index group.
PROBE_SECONDS = 25


def select_failure(voters):
    """Returns 3 nodes that are a majority of exactly one index group, and a surviving index group."""
    for names in itertools.combinations(sorted(set.union(*voters.values())), 3):
        failed_groups = [group for group in voters if len(voters[group] - set(names)) < 3]
        if len(failed_groups) == 1 and failed_groups != [ROOT_GROUP]:
            return names, max(set(voters) - set(failed_groups))
    require_setup(False, f"no 3 nodes are a majority of exactly one index group: voters={voters}")


def check_healthy_group():
    with Cluster(control_count=8, index_group_count=3) as cluster:
        names, healthy_group = select_failure({group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]})
        cluster.move_tenant("default", healthy_group)
        tenants = map_parallel(lambda index: cluster.create_tenant(f"tenant-{index}"), range(TENANT_COUNT))
        client, is_finished = cluster.client, threading.Event()
        client.load_value("small", "value")
        cluster.kill_nodes(*names[:KILLED_NODE_COUNT])
        client.assert_writable("after the kill")

        def list_repeatedly(index):
            time.sleep(9 * index / TENANT_COUNT)
            while not is_finished.wait(1):
                tenants[index].send_request("GET", "/v1/keys")

        for index in range(TENANT_COUNT):
            start_thread(list_repeatedly, index)
        time.sleep(11)
        deadline = time.monotonic() + PROBE_SECONDS
        probes = {"small get": lambda: client.get_key("small"), "list": lambda: client.send_request("GET", "/v1/keys"),
                  "put of 3 MiB": lambda: client.put_key("large", os.urandom(3 * MIB))}

        def run_probe(name):
            responses = []
            while time.monotonic() < deadline:
                responses.append(probes[name]())
                time.sleep(1)
            statuses = dict(collections.Counter(response.status for response in responses))
            print(f"{name}: statuses={statuses} max={max(response.seconds for response in responses):.1f} s last_body={responses[-1].body[:110]}\n", end="")
            return name, statuses

        results = dict(map_parallel(run_probe, probes))
        is_finished.set()
        require_setup(set(results["small get"]) == {200}, f"group={healthy_group} does not serve: {results}")
        assert_behavior(all(set(statuses) == {200} for statuses in results.values()), f"a tenant of the healthy group has statuses={results}; expected only 200")
        return f"statuses={results}"


run_scenario(check_healthy_group)
