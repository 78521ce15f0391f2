#!/usr/bin/env python3
"""The clock of one machine (c0 and g0) is 30 s behind. c2 is killed and c1 is paused for 33 s, so c0 and c1 elect a leader.

Fails if a key that expired in that outage gets 200, or if a new TTL of 40 s ends early once c2 is back.
With CERTKV_OMIT_TRIGGER=1, only the clock of c0 is wrong.
"""
import os
import signal
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

CLOCK_OFFSET_SECONDS, OUTAGE_SECONDS, OLD_TTL_SECONDS, NEW_TTL_SECONDS = -30, 33, 25, 40


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        cluster.set_clock_offset(CLOCK_OFFSET_SECONDS, *(["c0"] if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else ["c0", "g0"]))
        require_setup(client.put_key("old", "value", ttl=OLD_TTL_SECONDS).status == 200, "the put of key=old failed")
        old_expiry = time.monotonic() + OLD_TTL_SECONDS
        cluster.kill_nodes("c2")
        cluster.signal_node("c1", signal.SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        cluster.signal_node("c1", signal.SIGCONT)
        require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 60), "puts were refused for 60 s")
        faults = []
        if wait_until(lambda: client.get_key("old").status == 200, 7):
            faults.append(f"key=old has status=200 {time.monotonic() - old_expiry:.1f} s after its expiry")

        put_at = time.monotonic()
        require_setup(client.put_key("new", "value", ttl=NEW_TTL_SECONDS).status == 200, "the put of key=new failed")
        cluster.start_nodes("c2")
        wait_until(lambda: client.get_key("new").status == 404, put_at + NEW_TTL_SECONDS - 5 - time.monotonic())
        status, age_seconds = client.get_key("new").status, time.monotonic() - put_at
        if status == 404 and age_seconds < NEW_TTL_SECONDS - 1:
            faults.append(f"key=new with ttl={NEW_TTL_SECONDS} has status=404 after {age_seconds:.1f} s")
        assert_behavior(not faults, "; ".join(faults))
        return f"key=old never had status=200, and key=new has {status=} after {age_seconds:.1f} s"


if __name__ == "__main__":
    run_scenario(check_scenario)
