#!/usr/bin/env python3
"""All 5 control nodes start on a backup by mistake. Four then return to their newest disks, and c0 keeps the restored one.

The fault needs both starts from the backup to reach the same Raft terms, as about half do. So the mistaken start is
repeated until they do, or until the starts have shown that terms do not repeat.
Fails if an acknowledged put is absent or a deleted key is readable; a halted group passes.
With CERTKV_OMIT_TRIGGER=1, c0 gets a new copy of the same backup, on which it has not run.
"""
import os
import re
import time

from cluster import (FIRST_INDEX_GROUP, Cluster, are_all_correct, assert_behavior, has_wrong_answer, make_values, require_setup,
                     run_scenario, wait_until)

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
PREFERRED_LEADER = "c0"
MAX_START_COUNT = 8


def get_health(cluster):
    response = cluster.admin.send_request("GET", "/v1/admin/status")
    return response.parse_json()["health"] if response.status == 200 else {}


def get_terms(cluster):
    metrics = cluster.admin.send_request("GET", f"/metrics?node={PREFERRED_LEADER}").body.decode()
    terms = {int(group): float(term) for group, term in re.findall(r'certkv_consensus_term\{group="(\d+)"\} (\S+)', metrics)}
    require_setup(FIRST_INDEX_GROUP in terms, f"node={PREFERRED_LEADER} reports no term: {metrics[:200]}")
    return terms


def start_from_backup(cluster):
    cluster.kill_nodes(*cluster.control_names)
    for name in cluster.control_names:
        cluster.restore_data_directory(name, "backup")
    cluster.start_nodes(*cluster.control_names)
    wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP) == PREFERRED_LEADER, 15)
    return get_terms(cluster)


def check_scenario():
    with Cluster(control_count=5) as cluster:
        names, client = cluster.control_names, cluster.client
        deleted, added = make_values("deleted", 20), make_values("added", 200)
        client.load_values(deleted)
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "backup")
        expected_terms = start_from_backup(cluster)  # An ordinary restart: the backup is still current.
        require_setup(are_all_correct(client.wait_for_reads(deleted)), "the keys are unreadable after the backup")
        status = client.send_request("POST", client.namespace_path + "/bulk/delete", list(deleted)).status
        require_setup(status == 200 and are_all_correct(client.count_reads(dict.fromkeys(deleted))), f"the bulk delete failed with {status=}")
        client.load_values(added)
        for index in range(150):  # Both logs must be longer than those of the mistaken start.
            cluster.create_tenant(f"tenant-{index}")
            client.load_value("later", str(index))
        time.sleep(2)
        cluster.kill_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "newest")

        index_terms = {expected_terms[FIRST_INDEX_GROUP]}
        for start_count in range(1, MAX_START_COUNT + 1):
            terms = start_from_backup(cluster)
            index_terms.add(terms[FIRST_INDEX_GROUP])
            if terms == expected_terms:
                break
        # A pass without equal terms counts only if they are random. Two of those may collide by chance.
        require_setup(terms == expected_terms or len(index_terms) >= MAX_START_COUNT,
                      f"{index_terms=} repeat, but no start reached {expected_terms=}")
        require_setup(wait_until(lambda: "accept-rollback" in str(get_health(cluster)), 30), "the status reported no rollback in 30 s")
        time.sleep(27)  # The operator's reaction time. An idle index group commits an entry every 5 s.

        cluster.kill_nodes(*names)
        for name in names:
            if name != PREFERRED_LEADER:
                cluster.restore_data_directory(name, "newest")
            elif IS_TRIGGER_OMITTED:
                cluster.restore_data_directory(name, "backup")
        cluster.start_nodes(*names)
        wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP) == PREFERRED_LEADER, 15)
        is_healthy = cluster.wait_until_healthy(10)
        added_reads, deleted_reads = client.count_reads(added), client.count_reads(dict.fromkeys(deleted))
        summary = f"{added_reads=} {deleted_reads=} {is_healthy=} {start_count=} health={str(get_health(cluster))[:300]}"
        assert_behavior(not has_wrong_answer(added_reads) and not has_wrong_answer(deleted_reads), summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
