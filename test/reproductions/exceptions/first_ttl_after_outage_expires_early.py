#!/usr/bin/env python3
"""The control nodes are down for 25 s, and start with clocks that are an hour behind, which are corrected 8 s later.

The gateway keeps running with a right clock, and clients put keys with a TTL of 40 s throughout the start.
Fails if such a key gets 404 over 2 s before its TTL ends. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
Takes 4 minutes.
"""
import os
import time

from cluster import Cluster, assert_behavior, map_parallel, require_setup, run_scenario

STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -3600
OUTAGE_SECONDS, TTL_SECONDS, WRITER_COUNT, ATTEMPT_COUNT = 25, 40, 16, 3


def put_first_key(client, key):
    """Returns the start time of the first request for key, which precedes the start of its TTL."""
    start_time = time.monotonic()
    while client.put_key(key, "value", ttl=TTL_SECONDS).status != 200:
        require_setup(time.monotonic() < start_time + 60, "puts were refused for 60 s")
    return start_time


def check_scenario():
    for attempt in range(ATTEMPT_COUNT):  # The gateway's clock sample may precede the first write.
        with Cluster(has_clock_offsets=True) as cluster:
            client = cluster.client
            time.sleep(6)  # The group commits its time.
            cluster.kill_nodes(*cluster.control_names)
            time.sleep(OUTAGE_SECONDS)
            cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
            cluster.start_nodes(*cluster.control_names)

            def put_with_delay(index):
                time.sleep(index * 0.15)
                return f"key-{attempt}-{index}", put_first_key(client, f"key-{attempt}-{index}")

            start_times = dict(map_parallel(put_with_delay, range(WRITER_COUNT)))
            time.sleep(8)
            cluster.set_clock_offset(0, *cluster.control_names)
            early_seconds, statuses = {}, set()
            while time.monotonic() < min(start_times.values()) + TTL_SECONDS - 10 and not early_seconds:
                for key, (status, end_time) in zip(start_times, map_parallel(lambda key: (client.get_key(key).status, time.monotonic()), start_times)):
                    statuses.add(status)
                    if status == 404 and end_time < start_times[key] + TTL_SECONDS - 2:
                        early_seconds[key] = round(start_times[key] + TTL_SECONDS - end_time)
                time.sleep(0.5)
            print(f"attempt={attempt} statuses={statuses}")
            assert_behavior(not early_seconds, f"{len(early_seconds)} of {WRITER_COUNT} keys with ttl={TTL_SECONDS} got 404 "
                                               f"at least {sorted(set(early_seconds.values()))} s early; expected 200 or 503")
    return "no key got 404 before its TTL ended"


if __name__ == "__main__":
    run_scenario(check_scenario)
