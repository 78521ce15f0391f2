#!/usr/bin/env python3
"""Requests that wait for one index group take all credits of a stream, and its requests to other groups are refused.

The trigger pauses 3 voters of one group, such that another group keeps its majority. One generator sends the gets of
both groups on one stream, first for one tenant of each group and then for all. Fails if a get finds no credit or memory,
because that hits a tenant's requests to any group, or if a light tenant of the other group loses one.
"""
import signal

from cluster import FIRST_INDEX_GROUP, assert_behavior, require_setup, run_scenario
from stress import IS_TRIGGER_OMITTED, StressCluster, enter_network_namespace

RATE = 16_000
STALL_SECONDS = 12


def check_stall(cluster, names, tokens, light_token):
    generator = cluster.start_generator(tokens, key_count=2000, uses_stream=1, max_in_flight=40_000, light_token=light_token)
    generator.preload_keys()
    baseline = generator.run_phase("baseline", 3, rate=RATE)
    require_setup(not baseline["errors"], f"errors={baseline['errors']} without a fault")
    for name in [] if IS_TRIGGER_OMITTED else names:
        cluster.signal_node(name, signal.SIGSTOP)
    summary = generator.run_phase("stalled", STALL_SECONDS)
    generator.process.kill()
    for name in names:
        cluster.signal_node(name, signal.SIGCONT)
    lost_count, light_count = (sum(row["counts"][name] for row in generator.rows[-STALL_SECONDS:]) for name in ("light lost", "light offered"))
    message = f"tenant_count={len(tokens)}: errors={summary['errors']} light_lost={lost_count}/{light_count} min_goodput={summary['min_goodput']} of {RATE}"
    assert_behavior(light_count and not lost_count and not {"get no credit", "get no memory"} & set(summary["errors"]), message)
    cluster.require_healthy()
    return message


def check_credits():
    with StressCluster(6, 6, 1, index_group_count=2) as cluster:
        tokens, messages = cluster.create_tokens_by_group(2000), []
        stalled_id, healthy_id = FIRST_INDEX_GROUP, FIRST_INDEX_GROUP + 1
        for tenant_count in (1, None):
            voters, leaders = {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}, cluster.get_leaders()
            names = [*(voters[stalled_id] - voters[healthy_id]), *(voters[stalled_id] & voters[healthy_id] - {leaders[healthy_id]})][:3]
            require_setup(len(voters[healthy_id] - set(names)) >= 3, f"voters={voters}; expected different voters")
            light_token, *healthy_tokens = tokens[healthy_id]
            messages.append(check_stall(cluster, names, tokens[stalled_id][:tenant_count] + healthy_tokens[:tenant_count], light_token))
        return "; ".join(messages)


enter_network_namespace()
run_scenario(check_credits)
