#!/usr/bin/env python3
"""The clocks of all control nodes step 4 s forward, three times. Each such step counts at once.

Fails if a key with a TTL of 60 s gets 404 after 52 s. With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        start = time.monotonic()
        cluster.client.load_values({"key": "value"}, expiration_ttl=60)
        for offset_seconds in (4, 8, 12):
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                cluster.set_clock_offset(offset_seconds, *cluster.control_names)
            time.sleep(12)
        time.sleep(max(0, start + 52 - time.monotonic()))
        status, age_seconds = cluster.client.get_key("key").status, time.monotonic() - start
        require_setup(age_seconds < 60 or status != 404, f"the get ended after {age_seconds:.1f} s")
        assert_behavior(status != 404, f"a key with a TTL of 60 s has {status=} after {age_seconds:.1f} s")
        return f"{status=} after {age_seconds:.1f} s"


if __name__ == "__main__":
    run_scenario(check_scenario)
