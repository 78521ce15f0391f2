#!/usr/bin/env python3
"""Measures the latency of single requests, and of a fixed load, with delays between the nodes. Usage: survey_distance.py [TOPOLOGY...]"""
import os
import statistics
import sys
import time

from cluster import KIB, MIB, run_scenario
from stress import MIXED_PROFILE, DistantCluster, enter_network_namespace


def measure_requests(cluster, label):
    """g1 writes the values of the uncached gets, so that g0 has not seen them. Returns the median milliseconds by request."""
    client, other_client, medians = cluster.create_client(0), cluster.create_client(1), {}
    for name, size, count in (("1KiB", KIB, 9), ("64KiB", 64 * KIB, 7), ("5MiB", 5 * MIB, 4)):
        keys = [f"{label}-{name}-{index}" for index in range(count)]
        for key in keys:
            other_client.load_value(key, os.urandom(size))
        time.sleep(0.5)
        requests = {f"uncached get {name}": client.get_key, f"cached get {name}": client.get_key,
                    f"put {name}": lambda key: client.put_key(key + "-put", os.urandom(size), {"X-Server-Timing": "1"})}
        if size == KIB:
            requests.update({"list": lambda _: client.send_request("GET", "/v1/keys?limit=100"), "delete": lambda key: client.send_key_request("DELETE", key)})
        for description, send_request in requests.items():
            responses = list(map(send_request, keys))
            medians[description] = statistics.median(response.seconds for response in responses) * 1000
            print(f"REQUEST {label} {description}: median={medians[description]:.1f} all={[round(response.seconds * 1000) for response in responses]} "
                  f"statuses={ {response.status for response in responses} } {responses[-1].headers.get('Server-Timing', '')}")
    return medians


def run_survey():
    with DistantCluster(6, 6) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 16), ["g0"], key_count=20_000, pool_size=12_000, is_recorded=True, **MIXED_PROFILE)
        generator.preload_keys()
        rate = 0.7 * generator.measure_saturation(concurrency=1024)
        for topology in sys.argv[1:] or ("local", "zones", "uniform", "regions", "edge"):
            generator.set_profile()
            cluster.set_topology(topology)
            time.sleep(4)
            print(f"leaders={cluster.get_leaders()}")
            measure_requests(cluster, topology)
            generator.run_phase(f"{topology}-low", 5, rate=500)
            generator.run_phase("warmup", 3, rate=rate / 2)
            generator.run_phase(f"{topology}-peak", 10, rate=rate)
            print(f"problems={cluster.get_status().get('problems')}")
        generator.assert_history()
    return "the history has no violation"


if __name__ == "__main__":
    enter_network_namespace()
    run_scenario(run_survey)
