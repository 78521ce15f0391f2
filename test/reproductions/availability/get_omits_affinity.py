#!/usr/bin/env python3
"""Gets and heads with `X-Renew-Affinity: 1` go to a gateway that answers a list with `X-Affinity`.

Fails if none of them gets that header. With CERTKV_OMIT_TRIGGER=1 the requests are puts.
"""
import os

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
REQUEST_COUNT = 100


def has_affinity(client, method, path):
    response = client.send_request(method, path, "value" if method == "PUT" else None, {"X-Renew-Affinity": "1"})
    require_setup(response.status == 200, f"method={method} path={path} has status={response.status}")
    return "X-Affinity" in response.headers


def check_scenario():
    with Cluster() as cluster:
        client = cluster.client
        client.load_value("key", "value")
        require_setup(wait_until(lambda: has_affinity(client, "GET", "/v1/keys"), 30), "no list got X-Affinity in 30 s")
        paths = ["/v1/keys/key", "/v1/key?key=key", client.namespace_path + "/values/key"]
        requests = [("GET", path) for path in paths] + [("HEAD", paths[0])] if HAS_TRIGGER else [("PUT", path) for path in paths]
        header_counts = {request: sum(has_affinity(client, *request) for _ in range(REQUEST_COUNT)) for request in requests}
        assert_behavior(all(header_counts.values()), f"responses with X-Affinity, of {REQUEST_COUNT} each: {header_counts}")
        return "each route returned X-Affinity"


if __name__ == "__main__":
    run_scenario(check_scenario)
