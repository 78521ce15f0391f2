#!/usr/bin/env python3
"""A key of 25 MiB is overwritten, and its body collected, while a client slowly downloads it.

Fails if the download ends early. With CERTKV_OMIT_TRIGGER=1, the key is not overwritten.
"""
import http.client
import os
import time

from cluster import KIB, MIB, Cluster, assert_behavior, require_setup, run_scenario, start_thread


def collect_value(cluster):
    if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
        cluster.client.load_value("key", "next")
    for _ in range(3):
        cluster.run_reconciliation()


def check_scenario():
    with Cluster() as cluster:
        value = os.urandom(25 * MIB)
        cluster.client.load_value("key", value)
        cluster.clear_gateway_cache()
        cluster.require_healthy()
        with cluster.client.open_raw_request("GET", "/v1/keys/key") as connection:
            response = http.client.HTTPResponse(connection)
            response.begin()
            require_setup(response.status == 200, f"the get has status={response.status}")
            collection, received = start_thread(collect_value, cluster), bytearray()
            try:
                while chunk := response.read(16 * KIB):
                    received += chunk
                    time.sleep(0.05 if collection.is_alive() else 0)
            except (OSError, http.client.HTTPException) as error:
                print(f"the download failed: {error!r}")
        assert_behavior(received == value, f"after status 200, the download has {len(received)} of {len(value)} bytes")
        return "the download is complete"


if __name__ == "__main__":
    run_scenario(check_scenario)
