#!/usr/bin/env python3
"""Puts of 1 MiB with a read-only token go through deploy/nginx.conf, on a healthy cluster.

Fails if `certkv put` reports an unknown outcome (exit status 5) instead of the refusal (1).
With CERTKV_OMIT_TRIGGER=1 the puts go directly to a gateway.
"""
import collections
import os
import subprocess

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, MIB, Cluster, assert_behavior, map_parallel, run_scenario
from shipped_nginx import run_nginx

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT
PUT_COUNT = 200


def check_scenario():
    with Cluster(gateway_count=2) as cluster, run_nginx(cluster, PROXY_PORT) as certificate_path:
        response = cluster.admin.send_request("POST", "/v1/admin/tenants/default/tokens", {"read_only": True})
        cluster.write_file("read-only-token", response.parse_json()["token"])
        cluster.write_file("value", "v" * MIB)
        endpoint = f"https://127.0.0.1:{PROXY_PORT}" if HAS_TRIGGER else f"http://127.0.0.1:{BASE_PORT}"
        command = [cluster.binary, "put", "key", "--file", "value", "--token-file", "read-only-token", "--endpoints", endpoint, "--ca-file", certificate_path]
        results = map_parallel(lambda _: subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True), range(PUT_COUNT), 4)
        exit_statuses = dict(collections.Counter(result.returncode for result in results))
        bad_gateway_count = sum("status 502" in result.stderr for result in results)
        print(cluster.read_file("error.log").partition("\n")[0][:200])
        assert_behavior(exit_statuses == {1: PUT_COUNT}, f"exit_statuses={exit_statuses}; expected only 1. {bad_gateway_count} commands got 502 instead of 403")
        return f"all {PUT_COUNT} puts got the gateway's refusal"


if __name__ == "__main__":
    run_scenario(check_scenario)
