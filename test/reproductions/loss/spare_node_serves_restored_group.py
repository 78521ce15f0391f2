#!/usr/bin/env python3
"""The voters of an index group lose the latest puts and deletes, but no fence, and the two storage nodes that witnessed those writes stay down.
One voter then dies, and a control node that has kept running replaces it, and gets the leadership.

Fails on a wrong answer. Takes 2 minutes.
"""
import json
import signal
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until

REPAIR_DELAY_SECONDS, ELECTION_ATTEMPT_COUNT = 15, 6
RESTORED_NAMES = {2: "c1", 3: "c2"}  # The surviving voters, by node id. `certkv init` numbers the control nodes from 1.


def list_voters(cluster):
    return next((group["voters"] for group in cluster.get_status().get("groups", []) if group["id"] == FIRST_INDEX_GROUP), None) or []


def find_leader_id(cluster, name):
    """Reads the node's log, because the status is stale while a control node is paused."""
    records = [json.loads(line) for line in cluster.read_file(f"{name}.stderr").splitlines() if '"leader_node"' in line and line.endswith("}")]
    return next((record["leader_node"] for record in reversed(records) if record["group"] == FIRST_INDEX_GROUP), 0)


def add_spare_node(cluster, is_former_voter):
    cluster.issue_credentials("c3", "d0")
    cluster.start_nodes("c3")
    require_setup(wait_until(lambda: any(node["name"] == "c3" for node in cluster.get_status().get("nodes", [])), 30), "c3 did not register in 30 s")
    if is_former_voter:
        cluster.run_command("node", "drain", "c0", "--wait")
        cluster.run_command("node", "drain", "c0", "--cancel")


def roll_back_voters(cluster, voter_names, deleted):
    """Returns the acknowledged state of the keys whose writes the voters have lost."""
    for name in voter_names:
        cluster.signal_node(name, signal.SIGSTOP)
        cluster.save_data_directory(name, "snapshot")
        cluster.signal_node(name, signal.SIGCONT)
    written = make_values("written", 3)
    cluster.client.load_values(written)
    for key in deleted:
        require_setup(wait_until(lambda key=key: cluster.client.send_key_request("DELETE", key).status == 204, 20), f"{key=} was not deleted")
    cluster.kill_nodes(*voter_names, "s0", "s1", "g0")
    for name in voter_names:
        cluster.restore_data_directory(name, "snapshot")
    cluster.start_nodes(*voter_names, "s2", "g0")
    return {**written, **dict.fromkeys(deleted)}


def check_reads(cluster, expected, description):
    read_counts = cluster.client.count_reads(expected)
    assert_behavior(not has_wrong_answer(read_counts), f"{description}: {read_counts=}; expected correct answers or 503")
    return f"{description}: {read_counts=}"


def elect_spare_node(cluster, spare_name):
    """Stops the leader while the other restored voter is paused, so that the handover has one candidate."""
    for _ in range(ELECTION_ATTEMPT_COUNT):
        cluster.start_nodes(*[name for name in RESTORED_NAMES.values() if not cluster.is_running(name)])
        time.sleep(8)  # All voters catch up.
        if leader_name := RESTORED_NAMES.get(find_leader_id(cluster, spare_name)):
            (follower_name,) = set(RESTORED_NAMES.values()) - {leader_name}
            cluster.signal_node(follower_name, signal.SIGSTOP)
            time.sleep(2)
            cluster.signal_node(leader_name, signal.SIGTERM)
            time.sleep(0.3)
            cluster.signal_node(follower_name, signal.SIGCONT)
            cluster.processes[leader_name].wait(60)
            time.sleep(1)
        if find_leader_id(cluster, spare_name) not in (0, *RESTORED_NAMES):
            return
    require_setup(False, f"{spare_name} did not lead after {ELECTION_ATTEMPT_COUNT} handovers")


def check_scenario(is_former_voter=False):
    with Cluster() as cluster:
        add_spare_node(cluster, is_former_voter)
        deleted = make_values("deleted", 3)
        cluster.client.load_values(deleted)
        cluster.run_command("settings", "--repair-delay", f"{REPAIR_DELAY_SECONDS}s")
        cluster.kill_nodes("s2")
        time.sleep(REPAIR_DELAY_SECONDS + 10)  # A later epoch would reveal the rollback.
        voter_names = list_voters(cluster)
        require_setup(len(voter_names) == 3, f"{voter_names=}; expected 3")
        replaced_name, spare_name = ("c0", "c3") if "c0" in voter_names else ("c3", "c0")
        require_setup(is_former_voter == (spare_name == "c0"), f"{voter_names=} with {is_former_voter=}")
        expected = roll_back_voters(cluster, voter_names, deleted)
        time.sleep(10)
        check_reads(cluster, expected, "on the restored disks")
        reasons = str(cluster.get_status().get("health"))
        require_setup("skip-witnesses" in reasons and "accept-rollback" not in reasons, f"{reasons=}; expected only a wait for the witnesses")

        cluster.kill_nodes(replaced_name)
        if not wait_until(lambda: spare_name in list_voters(cluster), REPAIR_DELAY_SECONDS + 35):
            return check_reads(cluster, expected, f"{spare_name} has replaced no voter")
        elect_spare_node(cluster, spare_name)
        return check_reads(cluster, expected, f"while {spare_name} leads")


if __name__ == "__main__":
    run_scenario(check_scenario)
