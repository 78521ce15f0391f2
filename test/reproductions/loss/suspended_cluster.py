#!/usr/bin/env python3
"""A key's TTL ends while its cluster stands still: in a suspension of all nodes, as on a laptop; in a pause of their virtual
machine, whose wall clock then steps at once; and in a pause of only the control nodes, whose wall clocks step 10 s late.

Fails if the key then gets 200, or if it and lists still get 503 a minute later. The second pause equals a step of
all clocks, so the script confirms the time after it.
"""
import datetime
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until
from stopped_clocks import PAUSE_OF_ALL_CLOCKS, PAUSE_WITH_WALL_STEP, SUSPENSION, pause_machines, set_clocks_back

# An outage of over 60 s is not accepted at once.
SUSPENSION_SECONDS, PAUSE_SECONDS = 70, 20


def list_faults(cluster, kind):
    client, seconds = cluster.client, SUSPENSION_SECONDS if kind == SUSPENSION else PAUSE_SECONDS
    names = cluster.control_names if kind == PAUSE_OF_ALL_CLOCKS else cluster.names
    cluster.require_healthy()
    time.sleep(6)  # Every control node receives a sample of the gateway's clock.
    status = client.put_key("session", "value", ttl=seconds - 10).status
    require_setup(status == 200, f"the put has status={status}")
    with pause_machines(cluster, names, seconds, kind):
        pass
    if kind == PAUSE_OF_ALL_CLOCKS:
        time.sleep(1)  # Only the gateway's samples show this pause, and a get may overtake them.
    faults, end_time = [], time.monotonic() + 9
    while time.monotonic() < end_time and not faults:
        if client.get_key("session").status == 200:
            faults.append("the expired key got 200")
    if kind == PAUSE_WITH_WALL_STEP:
        cluster.run_command("group", "confirm-time", datetime.datetime.now(datetime.timezone.utc).isoformat())
    if kind == PAUSE_OF_ALL_CLOCKS:
        for name in names:
            set_clocks_back(cluster, name, wall_seconds=-seconds)
    if not wait_until(lambda: client.get_key("session").status == 404 and client.list_keys() == ["permanent"], 51):
        faults.append(f"the key or a list was still refused after a minute; problems={cluster.get_status().get('problems')}")
    return [f"after {kind.description}, {fault}" for fault in faults]


def check_scenario():
    faults = []
    for kind in (SUSPENSION, PAUSE_WITH_WALL_STEP, PAUSE_OF_ALL_CLOCKS):
        with Cluster() as cluster:
            cluster.client.load_value("permanent", "value")
            faults += list_faults(cluster, kind)
    assert_behavior(not faults, "; ".join(faults))
    return "the expired key never got 200, and got 404 within a minute, after each of 3 kinds of pauses"


if __name__ == "__main__":
    run_scenario(check_scenario)
