#!/usr/bin/env python3
"""Counts the sequential round trips of single requests, with 50 ms between any two nodes and warm TCP windows.

Fails if a request takes over half a round trip more than the protocol of docs/architecture.md needs, or a
large one over 1.5 more. The argument `idle` keeps Linux's default of slow start after idle.
"""
import os
import statistics
import sys

from cluster import KIB, MIB, assert_behavior, require_setup, run_scenario
from stress import DistantCluster, enter_network_namespace, set_network_parameter

ROUND_TRIP_MS = 50
# A get needs a lookup and a fetch. A write needs a store, a call to the leader, a Raft round and its rollback witnesses.
EXPECTED_ROUND_TRIPS = {"cached get": 1, "uncached get": 2, "list": 1, "delete": 3, "put": 4}


def measure_medians(cluster, label):
    """g1 writes the values of the uncached gets, so that g0 has not seen them. The first half of the requests is a warmup."""
    client, other_client, medians = cluster.create_client(0), cluster.create_client(1), {}
    for size, count in ((KIB, 8), (64 * KIB, 16), (5 * MIB, 16)):
        keys = [f"{label}-{size}-{index}" for index in range(count)]
        require_setup(len(other_client.put_values({key: os.urandom(size) for key in keys})) == count, "a put failed")
        requests = {"uncached get": client.get_key, "cached get": client.get_key, "put": lambda key: client.put_key(key + "-put", os.urandom(size))}
        if size == KIB:
            requests.update(list=lambda _: client.send_request("GET", "/v1/keys?limit=100"), delete=lambda key: client.send_key_request("DELETE", key))
        for name, send_request in requests.items():
            responses = list(map(send_request, keys))
            require_setup(all(response.status in (200, 204) for response in responses), f"request={name} failed")
            medians[name, size] = 1000 * statistics.median(response.seconds for response in responses[count // 2:])
    return medians


def check_round_trips():
    if sys.argv[1:] != ["idle"]:
        set_network_parameter("tcp_slow_start_after_idle", "0")
    with DistantCluster(5, 5, index_group_count=1) as cluster:
        local = measure_medians(cluster, "local")
        cluster.set_round_trips(lambda source, target: ROUND_TRIP_MS)
        excesses = []
        for (name, size), milliseconds in measure_medians(cluster, "distant").items():
            round_trips = (milliseconds - local[name, size]) / ROUND_TRIP_MS
            line = f"{name} of {size // KIB} KiB: {round_trips:.1f} round trips, expected {EXPECTED_ROUND_TRIPS[name]}"
            print(f"{line}; local={local[name, size]:.0f} ms distant={milliseconds:.0f} ms")
            if round_trips > EXPECTED_ROUND_TRIPS[name] + (1.5 if size > MIB else 0.5):
                excesses.append(line)
        assert_behavior(not excesses, "; ".join(excesses))
        return "no request takes an extra round trip"


enter_network_namespace()
run_scenario(check_round_trips)
