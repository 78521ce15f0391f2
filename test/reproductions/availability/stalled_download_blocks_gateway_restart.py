#!/usr/bin/env python3
"""A client reads 2 MiB of a download and then nothing, like a suspended curl. The gateway gets SIGTERM.

Fails if the gateway, which refuses connections meanwhile, has not exited 60 s later. Usage: SCRIPT [TIMEOUT_SECONDS]
With CERTKV_OMIT_TRIGGER=1 the client closes its connection instead.
"""
import os
import signal
import sys
import time

from cluster import Cluster, KIB, MIB, assert_behavior, require_setup, run_scenario, wait_until


def check_scenario():
    timeout_seconds = int(sys.argv[1]) if sys.argv[1:] else 60
    with Cluster() as cluster:
        cluster.client.load_value("key", os.urandom(20 * MIB))
        with cluster.client.open_raw_request("GET", "/v1/keys/key") as connection:
            byte_count = 0
            while byte_count < 2 * MIB:
                data = connection.recv(64 * KIB)
                require_setup(data, f"the download ended at byte_count={byte_count}")
                byte_count += len(data)
            if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
                connection.close()
            cluster.signal_node("g0", signal.SIGTERM)
            start = time.monotonic()
            has_exited = wait_until(lambda: not cluster.is_running("g0"), timeout_seconds)
            assert_behavior(has_exited, f"the gateway runs {timeout_seconds} s after SIGTERM, although no transfer progresses; "
                                        f"a get returns {cluster.client.get_key('other').body[:80]}")
            return f"the gateway exited after {time.monotonic() - start:.0f} s"


if __name__ == "__main__":
    run_scenario(check_scenario)
