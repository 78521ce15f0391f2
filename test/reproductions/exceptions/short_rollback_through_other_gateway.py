"""All control disks lose the writes of an idle gateway. A second gateway, which has never written, reads from the restart on.

Fails on a wrong answer, or unless the keys are served again after the newest disks return, and after `accept-rollback`.
"""
import signal
import time

from cluster import Client, Cluster, are_all_correct, assert_behavior, has_wrong_answer, make_values, run_scenario, wait_until


def restart_on_disks(cluster, label):
    cluster.kill_nodes(*cluster.control_names)
    for name in cluster.control_names:
        if label == "snapshot":
            cluster.save_data_directory(name, "newest")
        cluster.restore_data_directory(name, label)
    cluster.start_nodes(*cluster.control_names)


def run_round(is_accepted):
    with Cluster(gateway_count=2) as cluster:
        writer, reader = cluster.client, Client(cluster.port + 1, cluster.client.token, "default")
        common, written = make_values("common", 5), make_values("written", 5)
        writer.load_values(common)
        time.sleep(3)
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "snapshot")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGCONT)
        writer.load_values(written)
        restart_on_disks(cluster, "snapshot")
        for _ in range(3):
            read_counts = reader.count_reads(written)
            assert_behavior(not has_wrong_answer(read_counts), f"after the rollback: {read_counts=}")
        assert_behavior(wait_until(lambda: "accept-rollback" in str(cluster.get_status()), 10), "the status reports no rollback")
        reasons = cluster.get_status()["health"]["reasons"]
        if is_accepted:
            cluster.run_command("group", "accept-rollback", "--yes")
        else:
            restart_on_disks(cluster, "newest")
        for client in (writer, reader):
            read_counts = client.wait_for_reads(common if is_accepted else common | written)
            assert_behavior(are_all_correct(read_counts), f"{is_accepted=} {read_counts=} health={cluster.get_status().get('health')}")
            client.assert_writable(f"{is_accepted=}")
        return f"{is_accepted=} reasons={str(reasons)[:100]}"


run_scenario(lambda: [run_round(is_accepted) for is_accepted in (False, True)])
