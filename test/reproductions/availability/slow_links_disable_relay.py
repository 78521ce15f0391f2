#!/usr/bin/env python3
"""Links between nodes have round trips of 350 ms, and the one between a gateway and a group's leader is down.

Fails if the gateway finds no relay in 40 s. CERTKV_OMIT_TRIGGER=1 uses round trips of 50 ms. Needs unshare, ip and nft.
"""
import os
import socket
import subprocess
import sys
import time

from cluster import FIRST_INDEX_GROUP, Client, assert_behavior, enable_private_loopback, get_unshare_command, require_setup, run_scenario, start_thread, wait_until
from delayed_cluster import LISTEN_PORT_OFFSET, DelayedCluster, forward_with_delay

NAMESPACE_FLAG = "--in-network-namespace"
ROUND_TRIP_SECONDS = 0.05 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 0.35


class DelayedGatewayCluster(DelayedCluster):
    """Delays the connections from control nodes and from g1 to a control node."""

    def serve_proxy(self, name, listener):
        delayed_ips = {self.get_source_ip(peer) for peer in (*self.control_names, "g1") if peer != name}
        while True:
            client, (source_ip, _) = listener.accept()
            try:
                server = socket.create_connection(self.get_endpoint(name, LISTEN_PORT_OFFSET), source_address=(source_ip, 0))
            except OSError:
                client.close()
                continue

            def get_delay_seconds(is_delayed=source_ip in delayed_ips):
                return self.round_trip_seconds / 2 if is_delayed else 0

            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_thread(forward_with_delay, source, destination, get_delay_seconds)


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, os.path.abspath(__file__), NAMESPACE_FLAG])
    enable_private_loopback()
    with DelayedGatewayCluster(gateway_count=2) as cluster:
        client = Client(cluster.port + 1, cluster.client.token)
        client.load_value("key", "value")
        cluster.round_trip_seconds = ROUND_TRIP_SECONDS
        time.sleep(5)
        client.assert_readable({"key": "value"}, "before the link fails")
        require_setup(wait_until(lambda: cluster.get_leaders().get(FIRST_INDEX_GROUP), 30), "the group has no leader")
        addresses = cluster.get_source_ip("g1"), cluster.get_source_ip(cluster.get_leaders()[FIRST_INDEX_GROUP])
        rules = "".join("ip saddr %s ip daddr %s drop\n" % pair for pair in (addresses, addresses[::-1]))
        subprocess.run(["nft", "-f", "-"], input=f"table ip test {{\nchain input {{\ntype filter hook input priority 0;\n{rules}}}\n}}\n", text=True, check=True)
        is_served = wait_until(lambda: client.get_key("key").status == 200, 40)
        require_setup(cluster.client.get_key("key").status == 200, "the gateway with all links fails too")
        assert_behavior(is_served, f"gets failed for 40 s with {ROUND_TRIP_SECONDS=}")
        return f"a relay serves the key with {ROUND_TRIP_SECONDS=}"


if __name__ == "__main__":
    run_scenario(check_scenario)
