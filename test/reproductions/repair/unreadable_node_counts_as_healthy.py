"""Every read of storage node s0 fails, and then every read of s1 stalls, in 5 domains. Their writes succeed.

Fails unless the status names each node, its copies are rebuilt elsewhere, and it returns once its reads work.
"""
import contextlib
import os
import subprocess
import time

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until


def inject_read_fault(cluster, stack, name, fault):
    """A failed io_submit makes the node repeat the read with pread64."""
    tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", os.devnull, "-e", "trace=pread64,io_submit", "-e", "inject=io_submit:error=EAGAIN",
                               "-e", f"inject=pread64:{fault}", "-p", str(cluster.processes[name].pid)])
    stack.callback(tracer.kill)
    time.sleep(0.5)
    require_setup(tracer.poll() is None, f"strace could not attach to node={name}")


def get_node(cluster, name):
    return next((node for node in cluster.get_status().get("nodes", []) if node["name"] == name), {})


def check_fault(cluster, name, fault):
    values = make_values(name, 200, 40_000)
    cluster.client.load_values(values)
    cluster.restart_nodes(name)  # Empties its cache.
    cluster.require_healthy()
    with contextlib.ExitStack() as stack:
        inject_read_fault(cluster, stack, name, fault)
        cluster.clear_gateway_cache()
        cluster.client.assert_readable(values, fault)
        time.sleep(15)
        assert_behavior(get_node(cluster, name).get("problems"), f"15 s after reads with {fault=}, health={cluster.get_status().get('health')}")
        is_replaced = wait_until(lambda: get_node(cluster, name).get("placement_group_count") == 0, 90)
        assert_behavior(is_replaced, f"{fault=}: the node was not replaced: {get_node(cluster, name)}")
        assert_behavior(not cluster.is_healthy(), f"{fault=}: the cluster is healthy")
    assert_behavior(cluster.wait_until_healthy(90), f"after {fault=} has ended, health={cluster.get_status().get('health')}")
    cluster.client.assert_readable(values, f"after {fault=}")


def check_scenario():
    with Cluster(storage_count=5) as cluster:
        check_fault(cluster, "s0", "error=EIO")
        check_fault(cluster, "s1", "delay_enter=600s")
        return "both nodes were reported, replaced and readmitted"


run_scenario(check_scenario)
