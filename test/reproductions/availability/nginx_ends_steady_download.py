#!/usr/bin/env python3
"""A client reads a value of 20 MiB through deploy/nginx.conf at 10 KiB/s, and never pauses. There is no fault.

Fails if the download ends early. CERTKV_OMIT_TRIGGER=1 connects to the gateway directly. Needs nginx and openssl.
"""
import http.client
import os
import ssl
import time

from cluster import BASE_PORT, KIB, MIB, Cluster, assert_behavior, require_setup, run_scenario
from shipped_nginx import run_nginx

KIB_PER_SECOND, SLOW_SECONDS, PROXY_PORT = 10, 75, BASE_PORT + 19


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


def check_scenario():
    with Cluster(gateway_count=2) as cluster, run_nginx(cluster, PROXY_PORT) as certificate_path:
        value = os.urandom(20 * MIB)
        cluster.client.load_value("key", value)
        connection = http.client.HTTPSConnection("127.0.0.1", PROXY_PORT, timeout=60, context=ssl.create_default_context(cafile=certificate_path))
        if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
            connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT, timeout=60)
        connection.request("GET", "/v1/keys/key", headers={"Authorization": f"Bearer {cluster.client.token}"})
        response = connection.getresponse()
        require_setup(response.status == 200, f"the get has status={response.status}")
        received = read_steadily(response)
        description = f"received {len(received)} of {len(value)} bytes"
        assert_behavior(received == value, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
