#!/usr/bin/env python3
"""The control nodes are down for 25 s, and start with clocks that are an hour behind. The gateway has a right clock.

Fails if a put with If-Match or a renewal succeeds on a key whose TTL of 15 s ended during the outage.
With CERTKV_OMIT_TRIGGER=1, the clocks are right.
"""
import os
import time

from cluster import Cluster, assert_behavior, map_parallel, require_setup, run_scenario

STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else -3600
OUTAGE_SECONDS, TTL_SECONDS, KEY_COUNT, ATTEMPT_COUNT = 25, 15, 16, 3


def check_scenario():
    for attempt in range(ATTEMPT_COUNT):  # The gateway's clock sample may precede the first write.
        with Cluster(has_clock_offsets=True) as cluster:
            client = cluster.client
            keys = [f"key-{attempt}-{index}" for index in range(KEY_COUNT)]
            responses = map_parallel(lambda key: client.put_key(key, "value", ttl=TTL_SECONDS), keys)
            require_setup(all(response.status == 200 for response in responses), "a put failed")
            cluster.kill_nodes(*cluster.control_names)
            time.sleep(OUTAGE_SECONDS)
            cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
            cluster.start_nodes(*cluster.control_names)

            def write_conditionally(index):
                time.sleep(index * 0.15)
                if index % 4 == 3:
                    return "renewal", client.send_key_request("PATCH", keys[index], ttl=3600).status
                return "If-Match", client.put_key(keys[index], "next", {"If-Match": f'"{responses[index].parse_json()["version"]}"'}).status

            results = map_parallel(write_conditionally, range(KEY_COUNT))
            print(f"attempt={attempt} results={sorted(set(results))}")
            successes = [name for name, status in results if status == 200]
            assert_behavior(not successes, f"{len(successes)} writes {set(successes)} got 200 on keys that had expired at least "
                                           f"{OUTAGE_SECONDS - TTL_SECONDS} s earlier; expected 404, 412 or 503")
    return "no conditional write succeeded on an expired key"


if __name__ == "__main__":
    run_scenario(check_scenario)
