#!/usr/bin/env python3
"""As returned_range_revives_deadline, but the attempt is a delete, has only the gateway's deadline, and is delayed behind the gateway.

Fails if that attempt removes a later put. Takes 2 minutes. CERTKV_OMIT_TRIGGER=1 omits the outage.
"""
import contextlib
import os
import re
import socket
import threading
import time

from cluster import ROOT_GROUP, Client, assert_behavior, require_setup, run_scenario, start_thread, wait_until
from delayed_cluster import LISTEN_PORT_OFFSET, DelayedCluster
from returned_range_revives_deadline import SixVoterCluster, fetch_write_headers

OUTAGE_SECONDS = 100  # Without X-Write-Deadline, a result is kept for 89 s.
DEADLINE_MS = 9000


class BlockingProxyCluster(DelayedCluster, SixVoterCluster):
    """What g1 sends to a control node while is_blocking is set waits for `unblocked`. Connections of isolated_names are closed."""

    def __init__(self, **options):
        super().__init__(**options)
        self.is_blocking, self.unblocked, self.isolated_names = False, threading.Event(), set()

    def serve_proxy(self, name, listener):
        while True:
            client, (source_ip, _) = listener.accept()
            try:
                server = socket.create_connection(self.get_endpoint(name, LISTEN_PORT_OFFSET), source_address=(source_ip, 0))
            except OSError:
                client.close()
                continue
            peer_name = next((peer for peer in self.names if self.get_source_ip(peer) == source_ip), None)
            start_thread(self.forward_bytes, client, server, peer_name, name)
            start_thread(self.forward_bytes, server, client, name, peer_name)

    def forward_bytes(self, source, destination, source_name, destination_name):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 18)) and not self.isolated_names & {source_name, destination_name}:
                if source_name == "g1" and self.is_blocking:
                    self.unblocked.wait()
                destination.sendall(data)
        if source_name != "g1" or not self.is_blocking:  # The leader must not see the end of the stream before it has logged the attempt.
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)


def fetch_elapsed_ms(client, group_id):
    return int(re.search(f";{group_id}=([0-9]+)", fetch_write_headers(client, group_id)["X-Write-Deadline"])[1])


def check_scenario():
    with BlockingProxyCluster(control_count=6, gateway_count=2, index_group_count=2) as cluster:
        client, voters = cluster.client, {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        first_group, second_group = (2, 3) if len(voters[2] - voters[ROOT_GROUP]) >= 2 else (3, 2)
        follower_names = sorted(voters[first_group] - voters[ROOT_GROUP] - voters[second_group], key=cluster.get_leaders()[first_group].__eq__)[:2]
        require_setup(len(follower_names) == 2, f"the groups share a majority: {voters=}")
        (leader,) = voters[first_group].difference(follower_names)
        cluster.run_command("settings", "--repair-delay", "10m")  # A change of voters would elect another leader.
        cluster.run_command("range", "move", "--start", "", "--group", first_group)
        require_setup(cluster.elect_leader(first_group, leader), f"{leader=} was not elected")

        delayed_client, headers = Client(cluster.port + 1, client.token), {"Idempotency-Key": "call"}
        delayed_client.load_value("key", "old")
        # This follower misses the move, so only the leader can win the election after the outage.
        cluster.isolated_names = {follower_names[0]}
        start_ms, cluster.is_blocking = fetch_elapsed_ms(client, first_group), True
        start_thread(delayed_client.send_key_request, "DELETE", "key", None, headers)
        time.sleep(0.2)
        cluster.kill_nodes("g1")
        cluster.gateway_names = ["g0"]

        # A group without a range accepts its downtime at once. Otherwise the return would take longer than DEADLINE_MS.
        cluster.run_command("range", "move", "--start", "", "--group", second_group)
        require_setup(client.send_key_request("DELETE", "key", headers=headers).status == 204, "the repeated call failed")
        client.load_value("key", "new")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.isolated_names = set(follower_names)
            time.sleep(OUTAGE_SECONDS)
        cluster.isolated_names = {follower_names[1]}
        require_setup(wait_until(lambda: cluster.move_tenant("default", first_group, check=False), 120), "the range did not return in 120 s")
        cluster.unblocked.set()
        time.sleep(0.3)
        elapsed_ms, get_status = fetch_elapsed_ms(client, first_group) - start_ms, client.get_key("key").status
        description = f"the key that was put after the delete has {get_status=}, and the group's time has advanced by {elapsed_ms=}"
        assert_behavior(get_status == 200, description)
        require_setup(elapsed_ms < DEADLINE_MS and cluster.get_leaders().get(first_group) == leader, f"the deadline has passed, or {leader=} has changed: {description}")
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
