"""After `declare-lost` has left c0 as the only voter, two control nodes are added, and the disk of c0 is rolled back to that time.

Fails on a wrong answer, or unless every key becomes readable. The second round also restarts every other node.
"""
import time

from cluster import Cluster, make_values, require_setup, run_scenario, wait_until


def count_voters(cluster):
    return {len(group["voters"]) for group in cluster.get_status().get("groups", [])}


def run_round(restarts_all):
    with Cluster() as cluster:
        expected = make_values("earlier", 20)
        cluster.client.load_values(expected)
        cluster.kill_nodes("c1", "c2")
        cluster.declare_lost("c1", "c2")
        require_setup(wait_until(lambda: count_voters(cluster) == {1}, 60), "the groups did not get 1 voter in 60 s")
        cluster.client.assert_readable(expected, "with one voter")
        cluster.stop_nodes("c0")
        cluster.save_data_directory("c0", "backup")
        cluster.issue_credentials("c3", "d1")
        cluster.issue_credentials("c4", "d2")
        cluster.names[1:3] = ["c3", "c4"]
        cluster.start_nodes("c0", "c3", "c4")
        require_setup(wait_until(lambda: count_voters(cluster) == {3}, 60), "the groups did not get 3 voters in 60 s")
        cluster.run_command("settings", "--pause-collection=false")
        cluster.require_healthy()
        later = make_values("earlier", 10) | make_values("later", 20)
        cluster.client.load_values(later)
        names = cluster.names if restarts_all else ["c0", "g0"]
        cluster.kill_nodes(*names)
        cluster.restore_data_directory("c0", "backup")
        cluster.start_nodes(*names)
        cluster.client.assert_readable(expected | later, f"{restarts_all=}")
        cluster.client.assert_writable(f"{restarts_all=}")
        time.sleep(5)
        cluster.client.assert_readable(expected | later, f"{restarts_all=}")
        return f"{restarts_all=}: every key is readable"


run_scenario(lambda: [run_round(restarts_all) for restarts_all in (False, True)])
