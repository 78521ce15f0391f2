#!/usr/bin/env python3
"""After a backup, a drain moves the replicas of c0 to a spare node. All current voters are then restored, and c0 keeps its disk.

The restored map assigns c0 the replica ids that it has removed. Fails unless, after `accept-rollback`, the keys are readable
and the cluster becomes healthy. CERTKV_OMIT_TRIGGER=1 restores c0 too.
"""
import os
import time

from cluster import Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until


def list_voters(cluster):
    return {name for group in cluster.get_status().get("groups", []) for name in group["voters"]}


def list_problems(cluster):
    response = cluster.admin.send_request("GET", "/v1/admin/status")
    return response.parse_json().get("problems") or [] if response.status == 200 else [f"status={response.status} body={response.body[:300]}"]


def check_scenario(domain_count=3, starts_spare=True):
    spare_name = f"c{domain_count}"
    with Cluster(control_count=domain_count, storage_count=domain_count) as cluster:
        values = make_values("key", 50)
        cluster.client.load_values(values)
        cluster.stop_nodes(*cluster.control_names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*cluster.control_names)
        cluster.require_healthy()
        cluster.issue_credentials(spare_name, "d0")
        cluster.start_nodes(spare_name)
        require_setup(wait_until(lambda: cluster.run_command("node", "drain", "c0", "--wait", check=False), 180), "node=c0 was not drained")
        require_setup(wait_until(lambda: cluster.read_file("c0.stderr").count("removing a replica") >= 2, 180), "node=c0 kept its replicas")
        require_setup(wait_until(lambda: cluster.run_reconciliation() == 200, 180), "no fence followed the backup")

        cluster.stop_nodes(*cluster.control_names, spare_name)
        cluster.remove_data_directory(spare_name)  # It was added since the backup.
        for name in cluster.control_names[0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 1:]:
            cluster.restore_data_directory(name, "backup")
        cluster.start_nodes(*cluster.control_names, *([spare_name] if starts_spare else []))
        deadline, is_accepted = time.monotonic() + 60, False
        while not is_accepted and time.monotonic() < deadline:
            is_accepted = "accept-rollback" in " ".join(list_problems(cluster)) and cluster.run_command("group", "accept-rollback", "--yes", check=False)
            time.sleep(1)
        read_counts = cluster.client.wait_for_reads(values, 30 if is_accepted else 0)
        if is_accepted:
            cluster.run_command("settings", "--pause-collection=false", check=False)
        is_healthy = is_accepted and cluster.wait_until_healthy(60)
        states = {node["name"]: node["state"] for node in cluster.get_status().get("nodes", []) if node["role"] == "control"}
        refusal_count = cluster.read_file("c0.stderr").count("cannot start or remove a replica")
        description = f"{is_accepted=} {read_counts=} {is_healthy=} {states=} problems={list_problems(cluster)} {refusal_count=}"
        assert_behavior(are_all_correct(read_counts) and is_healthy, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
