"""Only the voters of one index group go back by a few writes, while the root group runs on and the gateway restarts.

Fails on a wrong answer from their start on, or unless `accept-rollback` restores service.
"""
import re
import signal
import time

from cluster import Cluster, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until

DOMAIN_COUNT = 3


class TwoCellCluster(Cluster):
    def run_command(self, *arguments, check=True):
        if arguments[0] == "init":
            arguments = [re.sub(r",d(\d),", lambda match: f",d{int(match[1]) % DOMAIN_COUNT},", str(argument)) for argument in arguments]
        return super().run_command(*arguments, check=check)


def check_scenario():
    with TwoCellCluster(control_count=6, index_group_count=2) as cluster:
        groups = cluster.get_status()["groups"]
        root_voters = next(set(group["voters"]) for group in groups if group["kind"] == "root")
        group = next((group for group in groups if len(root_voters & set(group["voters"])) <= 1), None)
        require_setup(group, f"every index group shares 2 voters with the root group: {groups=}")
        voters, earlier, later = group["voters"], make_values("earlier", 5), make_values("later", 5)
        cluster.move_tenant("default", group["id"])
        cluster.client.load_values(earlier)
        time.sleep(3)
        for name in voters:
            cluster.signal_node(name, signal.SIGSTOP)
            cluster.save_data_directory(name, "snapshot")
            cluster.signal_node(name, signal.SIGCONT)
        cluster.client.load_values(later)
        cluster.kill_nodes(*voters, "g0")
        for name in voters:
            cluster.restore_data_directory(name, "snapshot")
        cluster.start_nodes(*voters, "g0")
        read_counts = cluster.client.wait_for_reads(later, 10)
        assert_behavior(not has_wrong_answer(read_counts), f"{read_counts=}; expected 503")
        assert_behavior(wait_until(lambda: "accept-rollback" in str(cluster.get_status().get("health")), 30), "the status reported no rollback in 30 s")
        cluster.run_command("group", "accept-rollback", "--yes")
        cluster.client.assert_readable(earlier, "after accept-rollback")
        cluster.client.assert_writable("after accept-rollback")
        return f"{read_counts=}"


run_scenario(check_scenario)
