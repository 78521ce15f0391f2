#!/usr/bin/env python3
"""A gateway gets SIGTERM while a client pipelines gets of a 4 MiB value on one connection, with 2 requests outstanding.

The gateway answers with `Connection: close`, and closes the socket with the next request unread. The kernel then
resets the connection and discards the unsent end of that response.
Fails if a response with status 200 ends early. With CERTKV_OMIT_TRIGGER=1, the client does not pipeline.
"""
import os
import signal
import time

from cluster import KIB, MIB, Cluster, assert_behavior, require_setup, run_scenario

VALUE_SIZE = 4 * MIB


def read_response(reader, on_header):
    """Returns the bytes of the body that arrived, and whether the header has `Connection: close`."""
    header = b""
    while (line := reader.readline()) not in (b"\r\n", b""):
        header += line
    require_setup(header.startswith(b"HTTP/1.1 200"), f"header={header[:200]}; expected status 200")
    on_header()
    content = b""
    try:
        while len(content) < VALUE_SIZE and (block := reader.read1(min(64 * KIB, VALUE_SIZE - len(content)))):
            content += block
            time.sleep(0.005)
    except ConnectionResetError:
        pass
    return content, b"connection: close" in header.lower()


def check_scenario():
    is_pipelined = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
    with Cluster() as cluster:
        value = os.urandom(VALUE_SIZE)
        cluster.client.load_value("key", value)
        request = f"GET /v1/keys/key HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {cluster.client.token}\r\n\r\n".encode()
        with cluster.client.open_raw_request("GET", "/v1/keys/key") as connection, connection.makefile("rb") as reader:
            for index in range(50):
                if index == 2:
                    cluster.signal_node("g0", signal.SIGTERM)
                content, is_last = read_response(reader, lambda: is_pipelined and connection.sendall(request))
                assert_behavior(content == value, f"response {index} has status 200 and ended after {len(content)} of {VALUE_SIZE} bytes, although every copy is readable")
                if is_last:
                    return f"all {index + 1} responses are complete"
                if not is_pipelined:
                    connection.sendall(request)
        require_setup(False, "no response had `Connection: close`")


if __name__ == "__main__":
    run_scenario(check_scenario)
