#!/usr/bin/env python3
"""A gateway is paused for a few seconds while it sends values of 1 MiB. Meanwhile their keys are replaced, and collection runs.

The gateway holds such a body only 50 ms after the start of its download. After the pause, it discards the verified
bytes that it has in memory, because its write has timed out, and cannot fetch them again.
Fails if a download ends early after status 200. With CERTKV_OMIT_TRIGGER=1, the pause starts 1 s later, after the holds.
"""
import http.client
import os
import signal
import time

from cluster import MIB, Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

ROUND_COUNT = 3


def check_scenario():
    with Cluster(gateway_count=2) as cluster:
        cluster.stop_nodes("g0")
        cluster.start_nodes("g0", flags=("--cache", "64KiB"))  # Stands in for a value that is not cached.
        writer, admin = Client(cluster.port + 1, cluster.client.token), Client(cluster.port + 1, cluster.admin.token)
        cluster.require_healthy()
        for _ in range(ROUND_COUNT):
            value = os.urandom(MIB)
            writer.load_value("key", value)
            require_setup(wait_until(lambda: cluster.client.send_key_request("HEAD", "key").status == 200, 20), "gateway g0 does not serve")
            with cluster.client.open_raw_request("GET", "/v1/keys/key") as connection:
                response = http.client.HTTPResponse(connection)
                response.begin()
                if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
                    time.sleep(1)
                cluster.signal_node("g0", signal.SIGSTOP)
                paused_at = time.monotonic()
                require_setup(response.status == 200, f"status={response.status}; expected 200")
                writer.load_value("key", b"replaced")
                require_setup(admin.send_request("POST", "/v1/admin/reconcile").status == 200, "the reconciliation failed")
                pause_seconds = time.monotonic() - paused_at
                cluster.signal_node("g0", signal.SIGCONT)
                require_setup(pause_seconds < 20, f"pause_seconds={pause_seconds:.1f}; expected less than the 30 s of a hold")
                try:
                    content = response.read()
                except http.client.IncompleteRead as error:
                    content = error.partial
            assert_behavior(content == value, f"after a pause of {pause_seconds:.1f} s, the download ended at {len(content)} of {len(value)} bytes: {cluster.get_last_log_line('g0')}")
        return f"all {ROUND_COUNT} downloads are complete"


if __name__ == "__main__":
    run_scenario(check_scenario)
