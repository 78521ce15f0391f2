#!/usr/bin/env python3
"""Each link from the gateway to a storage node carries 1 MB/s. Node s1 resumes after a pause, 0.8 s before a put of 5 MiB has reached s0 and s2.

The gateway ends the round 0.4 s after the return of s1, ignores the receipts that arrive a moment later, and queues
a second copy for s0 and s2 behind the first one. That copy cannot arrive before the deadline.
Fails if the put is refused although all nodes work. With CERTKV_OMIT_TRIGGER=1, s1 stays paused.
"""
import contextlib
import os
import signal
import socket
import threading
import time

from cluster import KIB, MIB, Cluster, assert_behavior, require_setup, run_scenario, start_thread, wait_until

LISTEN_PORT_OFFSET = 5
BYTES_PER_SECOND = 1e6
BURST_SECONDS = 0.3
VALUE_SIZE = 5 * MIB


class RateLimiter:
    def __init__(self):
        self.lock, self.idle_at = threading.Lock(), 0

    def wait_for_transfer(self, byte_count):
        with self.lock:
            due_at = self.idle_at = max(self.idle_at, time.monotonic() - BURST_SECONDS) + byte_count / BYTES_PER_SECOND
        time.sleep(max(0, due_at - time.monotonic()))


def forward_bytes(source, destination, limiter):
    with contextlib.suppress(OSError):
        while data := source.recv(64 * KIB):
            if limiter:
                limiter.wait_for_transfer(len(data))
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


class RateLimitedCluster(Cluster):
    """Each storage node listens behind a proxy that limits the bytes from gateway g0 to BYTES_PER_SECOND."""

    def __init__(self):
        super().__init__(has_distinct_addresses=True)

    def create_cluster(self):
        for name in self.storage_names:
            start_thread(self.serve_proxy, name, socket.create_server(self.get_endpoint(name)), RateLimiter())
        super().create_cluster()

    def get_endpoint(self, name, port_offset=0):
        host, port = self.get_address(name).split(":")
        return host, int(port) + port_offset

    def serve_proxy(self, name, listener, limiter):
        while True:
            client, (source_ip, _) = listener.accept()
            try:
                server = socket.create_connection(self.get_endpoint(name, LISTEN_PORT_OFFSET), source_address=(source_ip, 0))
            except OSError:
                client.close()
                continue
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start_thread(forward_bytes, client, server, limiter if source_ip == self.get_source_ip("g0") else None)
            start_thread(forward_bytes, server, client, None)

    def start_nodes(self, *names):
        for name in names:
            flags = ("--listen", "%s:%d" % self.get_endpoint(name, LISTEN_PORT_OFFSET), "--advertise", self.get_address(name))
            super().start_nodes(name, flags=flags if name[0] == "s" else ())

    def is_node_up(self, name):
        return any(node["name"] == name and node["state"] == "up" for node in self.get_status().get("nodes", []))


def check_scenario():
    with RateLimitedCluster() as cluster:
        cluster.signal_node("s1", signal.SIGSTOP)
        require_setup(wait_until(lambda: not cluster.is_node_up("s1"), 30), "node s1 is still up after 30 s")
        time.sleep(15)  # The fences that follow the failure of s1 would make the put's epoch stale.
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            threading.Timer(VALUE_SIZE / BYTES_PER_SECOND - BURST_SECONDS - 0.8, cluster.signal_node, ("s1", signal.SIGCONT)).start()
        response = cluster.client.put_key("key", os.urandom(VALUE_SIZE))
        assert_behavior(response.status == 200, f"the put got status={response.status} after {response.seconds:.1f} s: {response.body[:300]}")
        return f"the put succeeded in {response.seconds:.1f} s"


if __name__ == "__main__":
    run_scenario(check_scenario)
