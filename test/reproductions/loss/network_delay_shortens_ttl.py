#!/usr/bin/env python3
"""For 3 s, proxies delay the bytes from the other control nodes to the index leader by up to DELAY_SECONDS, which keeps
its round trips below 1 s. A put with a TTL is sent during the delay, and the key is polled after the delay has ended.
All clocks are correct.

Fails if the key is absent before its TTL has passed since the put was sent. CERTKV_OMIT_TRIGGER=1 omits the delay.
"""
import os
import queue
import socket
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, start_thread

DELAY_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 0.7
TTL_SECONDS, TOLERANCE_SECONDS, ROUND_COUNT, PORT_SHIFT = 4, 0.3, 5, 100


class DelayedCluster(Cluster):
    """Each control node listens behind a proxy at its usual address."""

    def __init__(self):
        super().__init__(has_distinct_addresses=True)
        self.delayed_receiver_ip, self.delay_seconds = None, 0
        self.control_ips = [self.get_source_ip(name) for name in self.control_names]

    def start_nodes(self, *names, credentials_name=None, flags=()):
        for name in names:
            if name in self.control_names:
                host, port = self.get_address(name).split(":")
                start_thread(self.accept_connections, socket.create_server((host, int(port))), (host, int(port) + PORT_SHIFT))
                super().start_nodes(name, flags=("--listen", f"{host}:{int(port) + PORT_SHIFT}", "--advertise", f"{host}:{port}"))
            else:
                super().start_nodes(name)

    def accept_connections(self, listener, node_address):
        while True:
            caller, (caller_ip, _) = listener.accept()
            try:
                node = socket.create_connection(node_address, source_address=(caller_ip, 0))
            except OSError:
                caller.close()
                continue
            for arguments in ((caller, node, caller_ip, node_address[0]), (node, caller, node_address[0], caller_ip)):
                start_thread(self.forward_bytes, *arguments)

    def forward_bytes(self, source, destination, sender_ip, receiver_ip):
        chunks = queue.SimpleQueue()
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        start_thread(send_chunks, chunks, destination)
        try:
            while data := source.recv(1 << 16):
                is_delayed = receiver_ip == self.delayed_receiver_ip and sender_ip in self.control_ips
                chunks.put((time.monotonic() + self.delay_seconds * is_delayed, data))
        except OSError:
            pass
        chunks.put(None)


def send_chunks(chunks, destination):
    try:
        for due_time, data in iter(chunks.get, None):
            time.sleep(max(0, due_time - time.monotonic()))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def measure_lifetime(cluster, key):
    """Returns an upper bound of the key's lifetime in seconds, or None if the put failed."""
    leader = cluster.get_leaders().get(FIRST_INDEX_GROUP)
    cluster.delayed_receiver_ip = leader and cluster.get_source_ip(leader)
    for step in range(1, 31):  # A sudden delay would look like a partition, and cause an election.
        cluster.delay_seconds = DELAY_SECONDS * min(step / 20, 1)
        time.sleep(0.1)
    sent_at = time.monotonic()
    status = cluster.client.put_key(key, "value", ttl=TTL_SECONDS).status
    cluster.delayed_receiver_ip = None
    while status == 200 and time.monotonic() < sent_at + 30:
        if cluster.client.get_key(key).status == 404:
            return round(time.monotonic() - sent_at, 2)
        time.sleep(0.01)
    return None


def check_scenario():
    with DelayedCluster() as cluster:
        lifetimes = list(filter(None, (measure_lifetime(cluster, f"key-{index}") for index in range(ROUND_COUNT))))
        require_setup(lifetimes, "no put with a TTL succeeded")
        message = f"keys with ttl={TTL_SECONDS} got 404 at {lifetimes} s after their put was sent"
        assert_behavior(min(lifetimes) >= TTL_SECONDS - TOLERANCE_SECONDS, message)
        return message


if __name__ == "__main__":
    run_scenario(check_scenario)
