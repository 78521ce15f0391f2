#!/usr/bin/env python3
"""A client without a token opens 10,000 connections, and then sends one request of 4,000 header fields (16 KB) on each.

Fails if a tenant's small requests fail, or spend over a fifth of 12 s in requests that take over 1 s.
With CERTKV_OMIT_TRIGGER=1 each header has the same length and one field.
"""
import contextlib
import os
import socket

from cluster import Cluster, KIB, Probes, assert_behavior, raise_descriptor_limit, run_scenario, start_thread

CONNECTION_COUNT, FIELD_COUNT, PROBE_SECONDS = 10_000, 4000, 12
HEADER_START = b"GET /healthz HTTP/1.1\r\nHost: gateway\r\n"
FIELDS = b"a:" + b"aaaa" * (FIELD_COUNT - 1) + b"\r\n" if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else b"a:\r\n" * FIELD_COUNT


def send_requests(connections):
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.sendall(HEADER_START + FIELDS + b"\r\n")


def check_scenario():
    raise_descriptor_limit(20_000)
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        probes, connections = Probes(cluster.client), []
        for _ in range(CONNECTION_COUNT):
            connections.append(stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port), 30)))
            connections[-1].sendall(HEADER_START + b"\r\n")
        for connection in connections:
            connection.recv(KIB)
        probes.require_baseline()
        sender = start_thread(send_requests, connections)
        violations = probes.find_violations(PROBE_SECONDS)
        sender.join()
        assert_behavior(not violations, f"the tenant's requests: {violations}")
        return f"the headers of {CONNECTION_COUNT} connections did not delay the tenant"


if __name__ == "__main__":
    run_scenario(check_scenario)
