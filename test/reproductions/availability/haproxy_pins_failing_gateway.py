#!/usr/bin/env python3
"""Behind deploy/haproxy.cfg, the gateway that a tenant prefers is cut off from the storage nodes.

Fails if `certkv put` through HAProxy fails 12 s later, although it succeeds with both gateways as endpoints.
With CERTKV_OMIT_TRIGGER=1 the configuration lacks its `use-server` line. Needs haproxy, openssl, unshare, ip and nft.
"""
import os
import subprocess
import sys
import time

from cluster import (BASE_PORT, CLUSTER_PORT_COUNT, Client, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, require_setup,
                     run_scenario, wait_until)
from shipped_haproxy import run_haproxy

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
NAMESPACE_FLAG = "--in-network-namespace"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT


def find_preferred_gateway(client):
    """Returns None unless the tenant's affinity range lies within one of the two gateways."""
    start, width = map(int, client.send_request("GET", "/v1/keys", None, {"X-Renew-Affinity": "1"}).headers.get("X-Affinity", "0/65536").split("/"))
    return f"g{start // 32768}" if start // 32768 == (start + width - 1) // 32768 else None


def partition_from_storage(cluster, name):
    address, storage_addresses = cluster.get_source_ip(name), "{" + ",".join(map(cluster.get_source_ip, cluster.storage_names)) + "}"
    rules = f"ip saddr {address} ip daddr {storage_addresses} drop; ip daddr {address} ip saddr {storage_addresses} drop;"
    subprocess.run(["nft", "-f", "-"], input="table inet partition { chain input { type filter hook input priority 0; " + rules + " }\n}\n", text=True, check=True)


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, "-B", *sys.argv, NAMESPACE_FLAG])
    enable_private_loopback()
    with Cluster(gateway_count=2, has_distinct_addresses=True) as cluster, run_haproxy(cluster, PROXY_PORT, HAS_TRIGGER) as certificate_path:
        clients = [Client(BASE_PORT + index, cluster.client.token) for index in range(2)]
        require_setup(wait_until(lambda: all([find_preferred_gateway(client) for client in clients]), 25), "the tenant prefers no single gateway after 25 s")
        preferred_name = find_preferred_gateway(cluster.client)
        proxy_flags = ("--endpoints", f"https://127.0.0.1:{PROXY_PORT}", "--ca-file", certificate_path)
        cluster.run_command("put", "key", "initial", *proxy_flags)
        partition_from_storage(cluster, preferred_name)
        time.sleep(12)
        cluster.run_command("put", "key", "direct")
        assert_behavior(cluster.run_command("put", "key", "proxied", *proxy_flags, check=False),
                        "a put through HAProxy failed after 30 s of retries, although the other gateway serves; "
                        f"preferred_name={preferred_name} health={cluster.get_status().get('health')}")
        return "the retries through HAProxy reached the other gateway"


if __name__ == "__main__":
    run_scenario(check_scenario)
