#!/usr/bin/env python3
"""Clients read the first 12 MiB of a value quickly, which lets the kernel enlarge their receive buffers, and continue at 5 KiB/s without a pause.
Their gateway gets SIGTERM.

Fails if a download ends early. CERTKV_OMIT_TRIGGER=1 sends no SIGTERM.
"""
import http.client
import os
import signal
import time

from cluster import BASE_PORT, KIB, MIB, Cluster, assert_behavior, map_parallel, require_setup, run_scenario

KIB_PER_SECOND, SLOW_SECONDS, CLIENT_COUNT = 5, 75, 12


def read_steadily(response):
    """Reads at KIB_PER_SECOND for SLOW_SECONDS, and the rest without a limit."""
    received, start_time = bytearray(), time.monotonic()
    try:
        while chunk := response.read(2 * KIB):
            received += chunk
            if (elapsed_seconds := time.monotonic() - start_time) < SLOW_SECONDS:
                time.sleep(max(0, len(received) / KIB / KIB_PER_SECOND - elapsed_seconds))
    except (OSError, http.client.HTTPException) as error:
        print(f"the download failed: {error!r}")
    return received


def start_download(cluster):
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT, timeout=60)
    connection.request("GET", "/v1/keys/key", headers={"Authorization": f"Bearer {cluster.client.token}"})
    response = connection.getresponse()
    require_setup(response.status == 200, f"the get has status={response.status}")
    response.read(12 * MIB)
    return connection, response


def check_scenario():
    with Cluster() as cluster:
        value = os.urandom(25 * MIB)
        cluster.client.load_value("key", value)
        downloads = [start_download(cluster) for _ in range(CLIENT_COUNT)]
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.signal_node("g0", signal.SIGTERM)
        complete_count = sum(map_parallel(lambda download: read_steadily(download[1]) == value[12 * MIB:], downloads))
        description = f"{complete_count} of {CLIENT_COUNT} downloads are complete"
        assert_behavior(complete_count == CLIENT_COUNT, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
