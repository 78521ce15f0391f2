#!/usr/bin/env python3
"""A put and a copy with `X-Metadata: null` and an Idempotency-Key take effect through a gateway of CERTKV_77EB4B2_BINARY.
The cluster is stopped and upgraded, and both are repeated unchanged.

Fails unless each gets its stored result. With CERTKV_OMIT_TRIGGER=1 the metadata is 1.
"""
import os

from cluster import Cluster, assert_behavior, get_binary, require_setup, run_scenario


def send_writes(client):
    metadata = "1" if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else "null"
    responses = [client.put_key("put", "value", {"Idempotency-Key": "put", "X-Metadata": metadata}),
                 client.send_key_request("POST", "copy", None, {"Idempotency-Key": "copy", "X-Metadata": metadata}, from_key="source")]
    return [(response.status, response.parse_json().get("version") or response.parse_json()["error"]["code"]) for response in responses]


def check_scenario():
    require_setup(os.environ.get("CERTKV_77EB4B2_BINARY"), "set CERTKV_77EB4B2_BINARY to a build of 77eb4b2")
    cluster = Cluster()
    cluster.binary = os.environ["CERTKV_77EB4B2_BINARY"]
    with cluster:
        cluster.client.load_value("source", "value")
        expected = send_writes(cluster.client)
        require_setup(all(status == 200 for status, _ in expected), f"the first attempts got {expected}")
        cluster.binary = get_binary()
        cluster.stop_nodes(*cluster.names)
        cluster.start_nodes(*cluster.names)
        cluster.client.load_value("other", "value")
        actual = send_writes(cluster.client)
        assert_behavior(actual == expected, f"the retries got {actual}; expected {expected}")
        return "both retries got their stored results"


if __name__ == "__main__":
    run_scenario(check_scenario)
