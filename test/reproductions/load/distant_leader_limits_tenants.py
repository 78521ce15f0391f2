#!/usr/bin/env python3
"""A gateway takes the round trip to a distant index leader for congestion, and limits the tenants of a near one.

A tenant of the near leader downloads cached 5 MiB values, while other tenants send 500 small gets per second to a
second group. The trigger adds 30 ms between the gateway and only that second group's leader.
Fails if the median download then takes over 10 times as long. The limit grows with the gateway's CPUs, so use at most 4.
"""
from cluster import FIRST_INDEX_GROUP, MIB, assert_behavior, require_setup, run_scenario
from stress import IS_TRIGGER_OMITTED, DistantCluster, enter_network_namespace


def count_share_delays(cluster):
    lines = cluster.admin.send_request("GET", "/metrics").body.decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("certkv_gateway_share_delays_total"))


def check_share():
    with DistantCluster(6, 6, 1, index_group_count=2) as cluster:
        tokens, leaders = cluster.create_tokens_by_group(16), cluster.get_leaders()
        # A gateway asks the first voters for their terms, so the last leader by name is not asked for the near group.
        near_id, distant_id = sorted((FIRST_INDEX_GROUP, FIRST_INDEX_GROUP + 1), key=leaders.get)
        require_setup(leaders[near_id] != leaders[distant_id], f"leaders={leaders}; expected different index leaders")
        small = cluster.start_generator(tokens[distant_id], key_count=200, pool_size=100)
        large = cluster.start_generator(tokens[near_id][:1], key_count=4, value_size=5 * MIB)
        for generator in (small, large):
            generator.preload_keys()
        cluster.set_round_trips(lambda source, target: 0)
        large.run_phase("warmup", 2, rate=80, max_in_flight=64)
        small.set_profile(rate=500)
        baseline, delay_count = large.run_phase("near", 8), count_share_delays(cluster)
        cluster.set_round_trips(lambda source, target: 30 * ({source, target} == {"g0", leaders[distant_id]} and not IS_TRIGGER_OMITTED))
        large.run_phase("transition", 3)
        summary = large.run_phase("distant", 10)
        message = (f"5 MiB gets per second: {baseline['get'][0]} before, {summary['get'][0]} with a distant leader of another group; "
                   f"median ms: {baseline['get'][1]}, {summary['get'][1]}; share delays: {delay_count}, {count_share_delays(cluster) - delay_count}")
        require_setup(baseline["median_goodput"] >= 64, f"the baseline is congested: {message}")
        assert_behavior(summary["get"][1] <= 10 * baseline["get"][1], message)
        return message


enter_network_namespace()
run_scenario(check_share)
