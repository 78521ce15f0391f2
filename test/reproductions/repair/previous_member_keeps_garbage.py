"""Values are deleted during a slow drain. Fails if the previous member keeps their bodies after the members have collected them."""
import time

from cluster import Cluster, assert_behavior, make_values, map_parallel, require_setup, run_scenario, wait_until

LIVE_COUNT, GARBAGE_COUNT = 1000, 1000


def check_scenario():
    with Cluster() as cluster:
        garbage = make_values("garbage", GARBAGE_COUNT)
        cluster.client.load_values(garbage | make_values("live", LIVE_COUNT, size=20_000))
        cluster.run_command("settings", "--repair-rate", "16KiB", "--reconcile-interval", "5s")
        cluster.issue_credentials("s3", "d0")
        cluster.start_nodes("s3")
        require_setup(wait_until(lambda: cluster.run_command("node", "drain", "s0", check=False), 20), "the drain of s0 is refused")
        map_parallel(lambda key: cluster.client.send_key_request("DELETE", key), garbage)
        require_setup(wait_until(lambda: cluster.count_bodies().get("s1") == LIVE_COUNT, 45), "s1 has not collected the deleted values")
        time.sleep(15)
        body_counts = cluster.count_bodies()
        assert_behavior(body_counts["s0"] <= LIVE_COUNT, f"{body_counts=}; expected at most {LIVE_COUNT} on s0")
        return f"{body_counts=}"


run_scenario(check_scenario)
