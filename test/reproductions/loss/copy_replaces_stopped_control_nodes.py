"""A stopped cluster is copied. The original takes puts without c2, and then loses c0 and c1 while c2 returns. The copy's c0 and c1 start
on other ports, and are later deleted. The original's return on their intact disks.

Fails if both nodes of the copy keep running, which is a rollback in two domains, or if an acknowledged put is unreadable afterwards.
"""
from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

REPLACED_NAMES = ("c0", "c1")


def check_scenario():
    with Cluster() as original:
        original.stop_nodes(*original.names)
        with Cluster(port=BASE_PORT + CLUSTER_PORT_COUNT, template_directory=original.directory) as copy:
            original.start_nodes(*original.names)
            original.require_healthy()
            original.stop_nodes("c2")
            require_setup(wait_until(lambda: original.client.put_key("probe", "value").status == 200, 30), "no put succeeds without c2")
            acknowledged = original.client.put_values(make_values("later", 30))
            original.kill_nodes(*REPLACED_NAMES)
            original.start_nodes("c2")
            copy.start_nodes(*REPLACED_NAMES)
            wait_until(lambda: not all(map(copy.is_running, REPLACED_NAMES)), 30)
            running_names = list(filter(copy.is_running, REPLACED_NAMES))
        original.start_exited_nodes()
        original.clear_gateway_cache()
        description = f"nodes of the copy that kept running={running_names}; {len(acknowledged)} acknowledged puts"
        original.client.assert_readable(acknowledged, description, 30)
        assert_behavior(len(running_names) < 2, description)
        return description


run_scenario(check_scenario)
