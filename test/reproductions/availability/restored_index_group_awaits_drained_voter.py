#!/usr/bin/env python3
"""After a backup of an index group's three voters, one is drained to a spare node. The three are then restored; the root group is not.

The spare starts on an empty directory, as documented. Fails unless the status reports the rollback, and the keys are
readable after `accept-rollback`. CERTKV_OMIT_TRIGGER=1 omits the drain.
"""
import os
import time

from cluster import ROOT_GROUP, Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until


class SixVoterCluster(Cluster):
    """Has 6 control nodes in 3 domains, so that an index group shares no voter with the root group."""

    def run_command(self, *arguments, check=True):
        if arguments[0] == "init":
            arguments = [*arguments[:-6], *[f"{name},d{int(name[1:]) % 3},{self.get_address(name)}" for name in self.control_names]]
        return super().run_command(*arguments, check=check)

    def get_voters(self):
        """Waits for a status that is not stale, and returns the voters by group id."""
        status = {}
        require_setup(wait_until(lambda: status.update(self.get_status()) or status, 180), "the status is unavailable for 180 s")
        return {group["id"]: sorted(group["voters"]) for group in status["groups"]}

    def list_problems(self):
        return self.get_status().get("problems") or []


def check_scenario():
    with SixVoterCluster(control_count=6) as cluster:
        values, voters = make_values("key", 50), cluster.get_voters()
        saved_names, drained_name = voters[2], voters[2][0]
        require_setup(not set(saved_names) & set(voters[ROOT_GROUP]), f"the groups share a voter: {voters=}")
        cluster.client.load_values(values)
        cluster.stop_nodes(*saved_names)
        for name in saved_names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*saved_names)
        cluster.require_healthy()
        added_names = []
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            added_names = ["c6"]
            cluster.issue_credentials("c6", f"d{int(drained_name[1:]) % 3}")
            cluster.start_nodes("c6")
            require_setup(wait_until(lambda: any(node["name"] == "c6" for node in cluster.get_status().get("nodes", [])), 180), "node=c6 did not register")
            is_drained = wait_until(lambda: cluster.run_command("node", "drain", drained_name, "--wait", check=False), 180)
            require_setup(is_drained, f"node={drained_name} was not drained")
            require_setup(wait_until(lambda: "c6" in cluster.get_voters()[2], 180), "node=c6 is no voter of group=2")
        require_setup(wait_until(lambda: cluster.run_reconciliation() == 200, 180), "no fence followed the backup")

        cluster.stop_nodes(*saved_names, *added_names)
        for name in saved_names:
            cluster.restore_data_directory(name, "backup")
        for name in added_names:
            cluster.remove_data_directory(name)
        cluster.start_nodes(*saved_names, *added_names)
        is_reported = wait_until(lambda: "accept-rollback" in " ".join(cluster.list_problems()), 60)
        cluster.run_command("group", "accept-rollback", "--yes", check=False)
        time.sleep(5)
        read_counts = cluster.client.wait_for_reads(values, 30)
        removal_count = cluster.read_file(f"{drained_name}.stderr").count("removing a replica")
        reasons = {key: value for key, value in cluster.get_status().items() if key in ("health", "problems", "reasons")}
        description = f"{is_reported=} {read_counts=} status={reasons} leaders={cluster.get_leaders()} {removal_count=}"
        assert_behavior(is_reported and are_all_correct(read_counts), description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
