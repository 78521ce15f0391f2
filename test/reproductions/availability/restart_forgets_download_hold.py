#!/usr/bin/env python3
"""A value is replaced during its download, and the storage nodes are then restarted one at a time, each followed by a reconciliation.

A restarted node has forgotten the download's hold, and collects the body before the gateway renews the hold.
Fails if the download ends early. With CERTKV_OMIT_TRIGGER=1, no node is restarted.
"""
import http.client
import os
import threading
import time

from cluster import KIB, MIB, Cluster, assert_behavior, require_setup, run_scenario, start_thread


def check_scenario():
    with Cluster() as cluster:
        value = os.urandom(25 * MIB)
        cluster.client.load_value("key", value)
        cluster.clear_gateway_cache()
        cluster.require_healthy()
        with cluster.client.open_raw_request("GET", "/v1/keys/key") as connection:
            response = http.client.HTTPResponse(connection)
            response.begin()
            require_setup(response.status == 200, f"status={response.status}; expected 200")
            blocks, is_fast = [], threading.Event()

            def read_body():
                while block := response.read(16 * KIB):
                    blocks.append(block)
                    is_fast.wait(0.1)

            reader = start_thread(read_body)
            cluster.client.load_value("key", b"replaced")
            time.sleep(2)
            for name in cluster.storage_names:
                if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                    cluster.restart_nodes(name)
                time.sleep(1)
                cluster.run_reconciliation()
                cluster.require_healthy()
                time.sleep(6)
                print(f"node={name} body_counts={cluster.count_bodies()}")
            is_fast.set()
            reader.join()
        content = b"".join(blocks)
        assert_behavior(content == value, f"the download ended after {len(content)} of {len(value)} bytes")
        return "the download is complete"


if __name__ == "__main__":
    run_scenario(check_scenario)
