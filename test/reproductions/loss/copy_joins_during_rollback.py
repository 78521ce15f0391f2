"""A stopped cluster is copied, and the original's control disks are later restored. While the rollback is reported and the original's
storage nodes are stopped, those of the copy start on other ports. An operator runs accept-rollback, and the gateway takes puts.
The copy is then deleted, and the original's storage nodes return.

Fails if an acknowledged put is unreadable, or if the operator cannot approve the original's addresses and accept the rollback.
"""
from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, SetupError, make_values, require_setup, run_scenario, wait_until


def wait_for_addresses(original, owner):
    def are_registered():
        addresses = {node["name"]: node.get("address") for node in original.get_status().get("nodes", [])}
        return all(addresses.get(name) == owner.get_address(name) for name in owner.storage_names)

    require_setup(wait_until(are_registered, 60), f"the storage nodes of port={owner.port} have not registered after 60 s")


def accept_rollback(cluster):
    cluster.run_command("group", "accept-rollback", "--dir", cluster.secrets_directory, "--yes")


def check_scenario():
    with Cluster() as original:
        original.stop_nodes(*original.names)
        for name in original.control_names:
            original.save_data_directory(name, "old")
        with Cluster(port=BASE_PORT + CLUSTER_PORT_COUNT, template_directory=original.directory) as copy:
            original.start_nodes(*original.names)
            original.require_healthy()
            original.create_tenant("lost")
            original.stop_nodes(*original.control_names)
            for name in original.control_names:
                original.restore_data_directory(name, "old")
            original.start_nodes(*original.control_names)
            require_setup(wait_until(lambda: "accept-rollback" in str(original.get_status()), 60), "no rollback is reported after 60 s")
            original.stop_nodes(*original.storage_names)
            copy.start_nodes(*copy.storage_names)
            wait_for_addresses(original, copy)
            try:
                accept_rollback(original)
                wait_until(lambda: original.client.put_key("probe", "value").status == 200, 30)
                acknowledged = original.client.put_values(make_values("later", 30, 200_000))
            except SetupError as error:
                require_setup("certkv node allow-move" in str(error), str(error))
                acknowledged = {}
        description = f"{len(acknowledged)} puts were acknowledged with the copy's storage nodes"
        if acknowledged:
            original.run_command("node", "allow-move", "--all")  # Otherwise the originals count as the copy.
        original.start_exited_nodes()
        wait_for_addresses(original, original)
        original.run_command("node", "allow-move", "--all", "--dir", original.secrets_directory)
        accept_rollback(original)
        original.clear_gateway_cache()
        original.client.assert_writable(description)
        if acknowledged:
            original.client.assert_readable(acknowledged, description, 20)
        return description


run_scenario(check_scenario)
