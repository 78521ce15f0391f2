"""Scenarios in which a node fails under `mixed` at 70% of options.max_rate."""

import concurrent.futures
import contextlib
import functools
import os
import signal
import time

from harness import Cluster, get_latency, preload_workloads, send_request, wait_for_measurements

WINDOW_SECONDS = 8
# A restarted control node rejoins its groups, and may get its leaderships back, within this time.
REJOIN_SECONDS = 5
# A slow node runs for RUN_SECONDS between stops of STOP_SECONDS, so it keeps sending heartbeats.
STOP_SECONDS, RUN_SECONDS = 0.09, 0.01


@contextlib.contextmanager
def start_loaded_cluster(options):
    """The values are several times the gateway's cache, so that many gets need a storage node."""
    with Cluster(options, "faults") as cluster:
        cluster.restart_gateway("--cache", "256MiB")
        workload = cluster.write_workload("mixed", key_count=40_000 // options.key_divisor)
        preload_workloads(cluster, workload)
        yield cluster, workload, options.max_rate * 7 // 10


def measure_window(cluster, workload, rate, inject_fault, seconds=WINDOW_SECONDS):
    """Calls inject_fault(end_time) half a second into a measurement. Returns the measurement and that call's result."""
    start_time = int(time.time()) + 2
    process = cluster.start_bench(workload, [rate], "--start-at", start_time, seconds=seconds)
    time.sleep(start_time + 1.5 - time.time())
    result = inject_fault(start_time + 1 + seconds)
    return wait_for_measurements(process)[0], result


def print_storage_window(label, cluster, workload, rate, inject_fault=lambda _: None):
    measurement, _ = measure_window(cluster, workload, rate, inject_fault)
    gets = "/".join(f"{get_latency(measurement, 'get_small', name):.1f}" for name in ("p99_ms", "p999_ms", "max_ms"))
    print(f"{label} {rate}/s errors={measurement['error_count']} get_p99/p99.9/max={gets}",
          f"put_p99={get_latency(measurement, 'put_small'):.0f} hit={measurement['cache_hit_fraction']:.0%}",
          f"lag={measurement['generator']['schedule_lag']['p99_ms']:.1f}", flush=True)


def slow_down(pid, end_time, stop_seconds):
    while time.time() < end_time:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(min(stop_seconds, max(end_time - time.time(), 0)))
        os.kill(pid, signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def measure_storage_faults(options):
    with start_loaded_cluster(options) as load:
        pids = load[0].get_pids()
        print_storage_window("no-fault", *load)
        print_storage_window("slow", *load, lambda end_time: slow_down(pids["storage-1"], end_time, STOP_SECONDS))
        print_storage_window("paused", *load, lambda end_time: slow_down(pids["storage-2"], end_time, WINDOW_SECONDS))
        print_storage_window("no-fault", *load)
        print_storage_window("killed", *load, lambda _: os.kill(pids["storage-3"], signal.SIGKILL))


def list_index_groups(cluster):
    return [group for group in cluster.call_admin("GET", "status")["groups"] if group["kind"] == "index"]


def create_group_tenant(cluster, group_id):
    """Returns the token of a new tenant whose keys are all in the group."""
    name = f"probe-{group_id}"
    token = cluster.call_admin("POST", "tenants", {"name": name})["token"]
    cluster.call_admin("POST", "ranges/move", {"tenant": name, "group_id": group_id})
    return token


def find_longest_request(cluster, token, method, end_time):
    """Repeats a request for one key until end_time, and returns the longest latency in ms."""
    longest = 0
    with contextlib.closing(cluster.connect()) as connection:
        send_request(connection, token, "PUT", "/v1/keys/probe", "value")
        while (start_time := time.time()) < end_time:
            send_request(connection, token, method, "/v1/keys/probe", "value" if method == "PUT" else None)
            longest = max(longest, time.time() - start_time)
            time.sleep(0.005)
    return 1000 * longest


def kill_leader_and_probe(cluster, killed_group_id, tokens, end_time):
    """Returns the killed node's name, and the longest get and put of each group id of tokens."""
    with concurrent.futures.ThreadPoolExecutor(2 * len(tokens)) as pool:
        probes = {group_id: [pool.submit(find_longest_request, cluster, token, method, end_time) for method in ("GET", "PUT")]
                  for group_id, token in tokens.items()}
        time.sleep(0.5)
        leaders = {group["id"]: group["leader"] for group in list_index_groups(cluster)}
        node_name = leaders[killed_group_id]
        os.kill(cluster.get_pids()[node_name], signal.SIGKILL)
        return node_name, [f"{'led' if leaders[group_id] == node_name else 'other'}={get.result():.0f}/{put.result():.0f}"
                           for group_id, (get, put) in probes.items()]


def measure_control_faults(options):
    """Kills the leader of each index group in turn, and prints each group's longest get and put in ms."""
    with start_loaded_cluster(options) as (cluster, workload, rate):
        tokens = {group["id"]: create_group_tenant(cluster, group["id"]) for group in list_index_groups(cluster)}
        for group_id in tokens:
            inject_fault = functools.partial(kill_leader_and_probe, cluster, group_id, tokens)
            measurement, (node_name, latencies) = measure_window(cluster, workload, rate, inject_fault, seconds=4)
            print(f"killed {node_name} {rate}/s errors={measurement['error_count']}", *measurement["errors"], *latencies, flush=True)
            cluster.run_command("start-node", node_name)
            time.sleep(REJOIN_SECONDS)
