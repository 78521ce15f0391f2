#!/usr/bin/env python3
"""A stopped cluster is copied. The original's control disks are later restored, and the rollback is accepted. While the original's storage
nodes are stopped, the copy starts on other ports, and the original's gateway takes puts. The copy is then deleted.

Fails if an acknowledged put is unreadable, because the copy's storage nodes of two domains have joined.
"""
import time

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, make_values, require_setup, run_scenario, wait_until


def accept_rollback(cluster):
    cluster.create_tenant("lost")
    cluster.stop_nodes(*cluster.control_names)
    for name in cluster.control_names:
        cluster.restore_data_directory(name, "old")
    cluster.start_nodes(*cluster.control_names)
    require_setup(wait_until(lambda: "accept-rollback" in str(cluster.get_status()), 60), "no rollback is reported after 60 s")
    cluster.run_command("group", "accept-rollback", "--dir", cluster.secrets_directory, "--yes")
    cluster.require_healthy()


def check_scenario():
    with Cluster() as original:
        original.stop_nodes(*original.names)
        for name in original.control_names:
            original.save_data_directory(name, "old")
        with Cluster(port=BASE_PORT + CLUSTER_PORT_COUNT, template_directory=original.directory) as copy:
            original.start_nodes(*original.names)
            original.require_healthy()
            accept_rollback(original)
            original.stop_nodes(*original.storage_names)
            copy.start_nodes(*copy.names)
            time.sleep(5)
            wait_until(lambda: original.client.put_key("probe", "value").status == 200, 20)
            acknowledged = original.client.put_values(make_values("later", 30, 200_000))
            running_names = list(filter(copy.is_running, copy.names))
        original.run_command("node", "allow-move", "--all")  # Otherwise the originals count as the copy.
        original.start_exited_nodes()
        original.clear_gateway_cache()
        description = f"nodes of the copy that kept running={running_names}; {len(acknowledged)} acknowledged puts"
        original.client.assert_readable(acknowledged, description, 20)
        original.client.assert_writable(description)
        return description


run_scenario(check_scenario)
