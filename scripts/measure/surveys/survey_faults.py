#!/usr/bin/env python3
"""Injects the named faults at 70% of saturation, prints timelines, and checks the recorded history. Usage: survey_faults.py [FAULT...]

KEY_COUNT, ATTEMPT_COUNT and TIMEOUT_MS change the load.
"""
import os
import signal
import sys
import time

from cluster import FIRST_INDEX_GROUP, require_setup, run_scenario, wait_until
from stress import MIXED_PROFILE, StressCluster, enter_network_namespace


def get_busiest_leader(cluster):
    leaders = [name for group, name in cluster.get_leaders().items() if group >= FIRST_INDEX_GROUP and name]
    print(f"index leaders={leaders}")
    return max(leaders, key=leaders.count)


def await_health(cluster, generator, label):
    with generator.measure_phase(label):
        time.sleep(6)
        print(f"is_healthy={cluster.run_command('status', '--wait', '100s', check=False)}")
        time.sleep(2)


def kill_leader(cluster, generator):
    name = get_busiest_leader(cluster)
    cluster.kill_nodes(name)
    generator.run_phase("kill-leader", 8)
    cluster.start_nodes(name)
    await_health(cluster, generator, "leader-restart")


def pause_leader(cluster, generator):
    name = get_busiest_leader(cluster)
    cluster.signal_node(name, signal.SIGSTOP)
    generator.run_phase("pause-leader", 10)
    cluster.signal_node(name, signal.SIGCONT)
    await_health(cluster, generator, "leader-resume")


def partition_leader(cluster, generator):
    with cluster.drop_packets([get_busiest_leader(cluster)]):
        generator.run_phase("partition-leader", 10)
    await_health(cluster, generator, "leader-heal")


def select_domain(cluster):
    """Returns the control and storage nodes of an index leader's domain."""
    return [name for name in cluster.list_domain(cluster.get_domain(get_busiest_leader(cluster))) if name[0] != "g"]


def kill_domain(cluster, generator):
    names = select_domain(cluster)
    cluster.kill_nodes(*names)
    generator.run_phase("kill-domain", 19)
    with generator.measure_phase("domain-repair"):
        time.sleep(8)
        print(f"is_repaired={wait_until(lambda: time.sleep(1) or cluster.get_status().get('placement_groups', {}).get('degraded') == 0, 100)}")
    cluster.start_nodes(*names)
    await_health(cluster, generator, "domain-return")


def pause_domain(cluster, generator):
    names = select_domain(cluster)
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    generator.run_phase("pause-domain", 12)
    for name in names:
        cluster.signal_node(name, signal.SIGCONT)
    await_health(cluster, generator, "domain-resume")


def partition_domain(cluster, generator):
    with cluster.drop_packets(select_domain(cluster)):
        generator.run_phase("partition-domain", 12)
    await_health(cluster, generator, "domain-heal")


def restart_domain(cluster, domain, names):
    """Stops the nodes `names` during a maintenance of their domain, and starts each as soon as it has exited."""
    cluster.run_command("maintenance", "start", "--domain", f"d{domain}")
    pending_names = list(names)
    for name in pending_names:
        cluster.signal_node(name, signal.SIGTERM)
    deadline = time.monotonic() + 60
    while pending_names:
        require_setup(time.monotonic() < deadline, f"nodes={pending_names} did not exit within 60 s")
        for name in [name for name in pending_names if not cluster.is_running(name)]:
            cluster.start_nodes(name)
            pending_names.remove(name)
        time.sleep(0.05)
    print(f"is_healthy={cluster.run_command('status', '--wait', '100s', check=False)}")
    cluster.run_command("maintenance", "end", "--domain", f"d{domain}")
    time.sleep(2)


def restart_in_turn(cluster, generator):
    for domain in range(len(cluster.control_names)):
        with generator.measure_phase(f"rolling-d{domain}"):
            restart_domain(cluster, domain, cluster.list_domain(domain))


def restart_all(cluster, generator):
    with generator.measure_phase("cold-restart"):
        cluster.kill_nodes(*cluster.names)
        cluster.start_nodes(*cluster.names)
        time.sleep(15)
    await_health(cluster, generator, "cold-restart-tail")


FAULTS = {fault.__name__: fault for fault in (kill_leader, pause_leader, partition_leader, kill_domain, pause_domain, partition_domain, restart_in_turn, restart_all)}


def run_faults():
    with StressCluster(init_flags=("--repair-delay", "5s"), node_flags={"g": ["--cache", "256MiB", "--shutdown-delay", "3s"]}) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 64), key_count=int(os.environ.get("KEY_COUNT", 200_000)), is_recorded=True,
                                            attempt_count=int(os.environ.get("ATTEMPT_COUNT", 1)), timeout_ms=int(os.environ.get("TIMEOUT_MS", 15_000)),
                                            backoff_ms=100, pool_size=12_000, **MIXED_PROFILE)
        generator.preload_keys(timeout_ms=15_000)
        generator.run_phase("fill-cache", 12, concurrency=2048)
        generator.set_profile(rate=0.7 * generator.measure_saturation(seconds=10))
        for name in sys.argv[1:] or FAULTS:
            generator.run_phase("baseline", 5)
            FAULTS[name](cluster, generator)
        generator.run_phase("baseline", 5)
        generator.assert_history(timeout_ms=15_000)
    return "the history has no violation"


if __name__ == "__main__":
    enter_network_namespace()
    run_scenario(run_faults)
