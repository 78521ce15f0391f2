#!/usr/bin/env python3
"""A client stops reading a download, and the gateway gets SIGTERM.

Fails if the gateway neither exits nor serves from 20 s later on, or if it does not finish the download and exit once the client reads again.
"""
import http.client
import os
import signal
import time

from cluster import MIB, Cluster, assert_behavior, run_scenario, wait_until


def check_scenario():
    with Cluster() as cluster:
        value = os.urandom(20 * MIB)
        cluster.client.load_value("key", value)
        with cluster.client.open_raw_request("GET", "/v1/keys/key") as connection:
            response = http.client.HTTPResponse(connection)
            response.begin()
            received = response.read(2 * MIB)
            cluster.signal_node("g0", signal.SIGTERM)
            time.sleep(20)
            cluster.client.assert_writable("while a stalled download delays the stop")
            readiness_status = cluster.client.send_request("GET", "/readyz").status
            assert_behavior(readiness_status == 503, f"a stopping gateway has {readiness_status=}")
            assert_behavior(received + response.read() == value, "the download differs from the value")
        assert_behavior(wait_until(lambda: not cluster.is_running("g0"), 30), "the gateway runs 30 s after the end of the download")
        exit_status = cluster.processes["g0"].returncode
        assert_behavior(exit_status == 0, f"the gateway has {exit_status=}: {cluster.get_last_log_line('g0')}")
        return "the gateway served until the download ended, and then exited"


if __name__ == "__main__":
    run_scenario(check_scenario)
