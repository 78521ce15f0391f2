"""A Cluster whose control nodes listen behind proxies that can delay the connections between control nodes."""
import contextlib
import queue
import socket
import time

from cluster import Cluster, start_thread

LISTEN_PORT_OFFSET = 100


def forward_with_delay(source, destination, get_delay_seconds):
    chunks = queue.SimpleQueue()

    def send_chunks():
        with contextlib.suppress(OSError):
            for due_time, data in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    start_thread(send_chunks)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            chunks.put((time.monotonic() + get_delay_seconds(), data))
    chunks.put(None)


class DelayedCluster(Cluster):
    """A connection between control nodes has round_trip_seconds if either end is in slow_names."""

    def __init__(self, **options):
        super().__init__(has_distinct_addresses=True, **options)
        self.round_trip_seconds, self.slow_names = 0, set()

    def create_cluster(self):
        for name in self.control_names:
            start_thread(self.serve_proxy, name, socket.create_server(self.get_endpoint(name)))
        super().create_cluster()

    def get_endpoint(self, name, port_offset=0):
        host, port = self.get_address(name).split(":")
        return host, int(port) + port_offset

    def serve_proxy(self, name, listener):
        while True:
            client, (source_ip, _) = listener.accept()
            try:
                server = socket.create_connection(self.get_endpoint(name, LISTEN_PORT_OFFSET), source_address=(source_ip, 0))
            except OSError:
                client.close()
                continue
            peer_name = next((peer for peer in self.control_names if self.get_source_ip(peer) == source_ip and peer != name), None)

            def get_delay_seconds(peer_name=peer_name):
                return self.round_trip_seconds / 2 if peer_name and self.slow_names & {name, peer_name} else 0

            for source, destination in ((client, server), (server, client)):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_thread(forward_with_delay, source, destination, get_delay_seconds)

    def start_nodes(self, *names):
        for name in names:
            flags = ("--listen", "%s:%d" % self.get_endpoint(name, LISTEN_PORT_OFFSET), "--advertise", self.get_address(name))
            super().start_nodes(name, flags=flags if name[0] == "c" else ())
