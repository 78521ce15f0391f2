"""An interrupted range move must not restart after a later request has moved its keys elsewhere.

The first move's target group has no majority for 13 s, while the root leader stays up. CERTKV_OMIT_TRIGGER=1 makes that 3 s.
"""
import itertools
import os
import signal
import time

from cluster import ROOT_GROUP, Cluster, assert_behavior, require_setup, run_scenario, start_thread

PAUSE_SECONDS = 3 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 13


def get_owner(cluster, key):
    index_key = cluster.admin.send_request("GET", "/v1/admin/tenants/default").parse_json()["id"] + key.encode().hex()
    ranges = cluster.admin.send_request("GET", "/v1/admin/ranges").parse_json()["ranges"]
    return [route["group_id"] for route in ranges if route["start"] <= index_key][-1]


def select_fault(cluster):
    """Returns three nodes, an index group that has a majority without them, and one that has none."""
    groups = {group["id"]: group for group in cluster.get_status()["groups"]}
    for names in itertools.combinations(set(cluster.control_names) - {groups[ROOT_GROUP]["leader"]}, 3):
        available_ids = {group_id for group_id, group in groups.items() if 2 * len(set(group["voters"]) - set(names)) > len(group["voters"])}
        if ROOT_GROUP in available_ids and 1 < len(available_ids) < len(groups):
            return names, max(available_ids), min(set(groups) - available_ids)
    return require_setup(False, f"groups={groups}; expected different voters")


def check_later_move_holds():
    with Cluster(control_count=6, index_group_count=5) as cluster:
        cluster.client.load_value("key", "value")
        paused_names, source_group_id, first_group_id = select_fault(cluster)
        later_group_id, responses = min(set(cluster.get_leaders()) - {ROOT_GROUP, source_group_id, first_group_id}), []
        cluster.move_tenant("default", source_group_id)

        def move_tenant(group_id):
            responses.append((group_id, cluster.admin.send_request("POST", "/v1/admin/ranges/move", {"tenant": "default", "group_id": group_id}).status))

        for name in paused_names:
            cluster.signal_node(name, signal.SIGSTOP)
        threads = [start_thread(move_tenant, first_group_id)]
        time.sleep(PAUSE_SECONDS - 1)
        threads.append(start_thread(move_tenant, later_group_id))
        time.sleep(1)
        for name in paused_names:
            cluster.signal_node(name, signal.SIGCONT)
        for thread in threads:
            thread.join()
        owner = get_owner(cluster, "key")
        description = f"requested group {first_group_id}, then group {later_group_id}; (group, status) in the order of the responses={responses}; owner={owner}"
        require_setup((later_group_id, 204) in responses, description)
        assert_behavior(owner == later_group_id, f"{description}; expected owner={later_group_id}")
        return description


run_scenario(check_later_move_holds)
