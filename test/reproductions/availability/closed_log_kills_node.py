#!/usr/bin/env python3
"""The reader of a control node's standard error exits, and the node then logs the failure of its peers.

As under systemd, standard error is a Unix stream socket and SIGPIPE is inherited as ignored. Fails if the node exits.
"""
import socket
import subprocess

from cluster import Cluster, assert_behavior, run_scenario, wait_until


def check_scenario():
    with Cluster() as cluster:
        arguments = cluster.processes["c0"].args
        cluster.stop_nodes("c0")
        reader, standard_error = socket.socketpair()
        cluster.processes["c0"] = process = subprocess.Popen(arguments, stderr=standard_error, restore_signals=False)  # Python ignores SIGPIPE.
        cluster.require_healthy()
        reader.close()
        cluster.kill_nodes("c1", "c2")
        assert_behavior(not wait_until(lambda: process.poll() is not None, 20), f"the node has exit_status={process.returncode}")
        return "the node still runs"


run_scenario(check_scenario)
