"""After a backup of c0 to c2, c0 and c1 are drained to spare nodes and take their groups back, which gives them new replica ids.

c0 to c2 are restored, the spare c3 starts unchanged, and the operator accepts the rollback. Every restored voter must keep its replicas.
CERTKV_VARIANT=one drains only c0. CERTKV_OMIT_TRIGGER=1 starts c3 on an empty directory.
"""
import os
import time

from cluster import Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
DRAINED_COUNT = 1 if os.environ.get("CERTKV_VARIANT") == "one" else 2


def has_node(cluster, name):
    return any(node["name"] == name for node in cluster.get_status().get("nodes", []))


def count_removals(cluster):
    return {name: cluster.read_file(f"{name}.stderr").count("removing a replica") for name in cluster.control_names}


def check_scenario():
    with Cluster() as cluster:
        names, expected = cluster.control_names, make_values("key", 100)
        spare_names = [f"c{3 + index}" for index in range(DRAINED_COUNT)]
        cluster.client.load_values(expected)
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "backup")
        cluster.start_nodes(*names)
        cluster.require_healthy()
        for index, name in enumerate(spare_names):
            cluster.issue_credentials(name, f"d{index}")
            cluster.start_nodes(name)
            require_setup(wait_until(lambda: has_node(cluster, name), 30), f"node={name} did not register in 30 s")
            cluster.run_command("node", "drain", names[index], "--wait")
            cluster.run_command("node", "drain", names[index], "--cancel")
            cluster.run_command("node", "drain", name, "--wait")
        for index in range(10):  # Ordinary changes of the map, so that the discarded history has the higher epoch.
            cluster.run_command("settings", f"--pause-collection={index % 2 == 0}")
        time.sleep(2)

        cluster.stop_nodes(*names, *spare_names)
        for name in names:
            cluster.restore_data_directory(name, "backup")
        if IS_TRIGGER_OMITTED:
            cluster.remove_data_directory("c3")
        initial_counts = count_removals(cluster)
        cluster.start_nodes(*names)
        require_setup(wait_until(lambda: "accept-rollback" in str(cluster.get_status().get("health")), 30), "the status reported no rollback in 30 s")
        time.sleep(4)
        cluster.start_nodes("c3")
        time.sleep(6)
        emptied_names = [name for name, count in count_removals(cluster).items() if count > initial_counts[name]]
        is_accepted = cluster.run_command("group", "accept-rollback", "--yes", check=False)
        read_counts = cluster.client.wait_for_reads(expected, 15)
        print(cluster.get_status().get("health"), {name: cluster.get_last_log_line(name) for name in names})
        summary = f"nodes that deleted their restored replicas before accept-rollback={emptied_names} is_accepted={is_accepted} reads={read_counts}"
        assert_behavior(not emptied_names and are_all_correct(read_counts), summary)
        return summary


run_scenario(check_scenario)
