#!/usr/bin/env python3
"""One of two gateways behind deploy/nginx.conf is cut off from the other nodes.

Fails if `certkv get` through nginx fails 12 s later, although the other gateway serves the key.
With CERTKV_OMIT_TRIGGER=1 the gateway is killed instead.
"""
import os
import subprocess
import sys
import time

from cluster import (BASE_PORT, CLUSTER_PORT_COUNT, Client, Cluster, assert_behavior, enable_private_loopback, get_unshare_command,
                     require_setup, run_scenario)
from shipped_nginx import run_nginx

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT
DETECTION_SECONDS = 12  # docs/deployment.md permits a load balancer 10 s.


def partition_address(address):
    rules = f"table inet partition {{ chain input {{ type filter hook input priority 0; ip saddr {address} drop; ip daddr {address} drop; }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_scenario():
    if "--in-namespace" not in sys.argv:
        command = [*get_unshare_command(), sys.executable, "-B", *sys.argv, "--in-namespace"]
        os.execvp(command[0], command)
    enable_private_loopback()
    with Cluster(gateway_count=2, has_distinct_addresses=True) as cluster, run_nginx(cluster, PROXY_PORT) as certificate_path:
        cluster.client.load_value("key", "value")
        arguments = ("get", "key", "--endpoints", f"https://127.0.0.1:{PROXY_PORT}", "--ca-file", certificate_path)
        for _ in range(10):  # Each nginx worker opens its first connection to g0.
            cluster.run_command(*arguments)
        if HAS_TRIGGER:
            partition_address(cluster.get_source_ip("g0"))
        else:
            cluster.kill_nodes("g0")
        time.sleep(DETECTION_SECONDS)
        clients = [Client(BASE_PORT + index, cluster.client.token) for index in range(2)]
        ready_statuses = [client.send_request("GET", "/readyz").status for client in clients]
        require_setup(ready_statuses[0] != 200 and ready_statuses[1] == 200, f"ready_statuses={ready_statuses}; expected only g1 to be ready")
        failure_count = 0
        for _ in range(2):
            failure_count += not cluster.run_command(*arguments, check=False)
            require_setup(clients[1].get_key("key").body == b"value", "g1 does not serve the key")
        assert_behavior(failure_count == 0, f"{failure_count} of 2 gets through nginx failed after 30 s of retries each, "
                                            f"although g1 serves the key; ready_statuses={ready_statuses}")
        return "nginx sent the gets to the ready gateway"


if __name__ == "__main__":
    run_scenario(check_scenario)
