#!/usr/bin/env python3
"""A stopped cluster starts on old control disks. 100 signed `node allow-move` commands arrive before the storage nodes have started
and reported the rollback. The control nodes then restart on their newest disks, as documented.

Fails unless the cluster is healthy and writable within 90 s. With CERTKV_OMIT_TRIGGER=1, those requests are not sent.
"""
import os
import signal
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

REQUEST_COUNT = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 100


def restart_control_nodes(cluster, label):
    for name in cluster.control_names:
        cluster.restore_data_directory(name, label)
    cluster.start_nodes(*cluster.control_names)


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_value("key", "value")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "snapshot")
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGCONT)
        cluster.run_command("settings", "--repair-delay", "100s")
        time.sleep(2)
        cluster.kill_nodes(*cluster.names)
        for name in cluster.control_names:
            cluster.save_data_directory(name, "newest")

        restart_control_nodes(cluster, "snapshot")
        cluster.start_nodes("g0")
        require_setup(wait_until(cluster.get_status, 60), "no status after 60 s")
        for index in range(REQUEST_COUNT):
            arguments = ("node", "allow-move", "--all")
            if not cluster.run_command(*arguments, "--retry-timeout", "0", check=False):
                break  # Each such refusal takes 9 s.
        cluster.start_nodes(*cluster.storage_names)
        require_setup(wait_until(lambda: b"accept-rollback" in cluster.admin.send_request("GET", "/v1/admin/status").body, 60), "no rollback is reported")
        discarded_epoch = cluster.get_status().get("epoch")

        cluster.kill_nodes(*cluster.control_names)
        restart_control_nodes(cluster, "newest")
        is_healthy = cluster.wait_until_healthy(90)
        response, status = cluster.client.put_key("key", "x" * 1000), cluster.get_status()
        summary = f"{discarded_epoch=} epoch={status.get('epoch')} health={status.get('health')}; put status={response.status} body={response.body[:160]}"
        assert_behavior(is_healthy and response.status == 200, summary)
        return summary


run_scenario(check_scenario)
