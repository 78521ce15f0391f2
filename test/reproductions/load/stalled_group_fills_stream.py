#!/usr/bin/env python3
"""Requests that wait for one index group take all credits of a stream, and its requests to other groups are refused.

The trigger pauses 3 voters of one group, such that another group keeps its majority. One generator sends the gets of
both groups on one stream. Fails if over 1% of them find no credit.
"""
import signal

from cluster import FIRST_INDEX_GROUP, assert_behavior, require_setup, run_scenario
from stress import IS_TRIGGER_OMITTED, StressCluster, enter_network_namespace

RATE = 6000


def check_credits():
    with StressCluster(6, 6, 1, index_group_count=2) as cluster:
        tokens, leaders = cluster.create_tokens_by_group(2000), cluster.get_leaders()
        stalled_id, healthy_id = FIRST_INDEX_GROUP, FIRST_INDEX_GROUP + 1
        generator = cluster.start_generator(tokens[stalled_id] + tokens[healthy_id], key_count=2000, uses_stream=1, max_in_flight=40_000)
        generator.preload_keys()
        baseline = generator.run_phase("baseline", 3, rate=RATE)
        require_setup(not baseline["errors"], f"errors={baseline['errors']} without a fault")
        voters = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        names = [*(voters[stalled_id] - voters[healthy_id]), *(voters[stalled_id] & voters[healthy_id] - {leaders[healthy_id]})][:3]
        require_setup(len(voters[healthy_id] - set(names)) >= 3, f"voters={voters}; expected different voters")
        for name in [] if IS_TRIGGER_OMITTED else names:
            cluster.signal_node(name, signal.SIGSTOP)
        summary = generator.run_phase("stalled", 12)
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)
        message = f"errors={summary['errors']} min_goodput={summary['min_goodput']} of {RATE}"
        assert_behavior(summary["errors"].get("get no credit", 0) <= summary["offered"] / 100, message)
        return message


enter_network_namespace()
run_scenario(check_credits)
