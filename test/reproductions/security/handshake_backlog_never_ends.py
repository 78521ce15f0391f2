#!/usr/bin/env python3
"""3,000 ordinary HTTPS clients connect to a gateway at once, as after its restart. It has one core, and an RSA-4096 key.
Each client has no timeout, sends one get, and connects again 1 s after a failure. Needs `openssl` in PATH.

Fails if fewer than a quarter of the handshakes that the gateway has signed within 45 s led to a response.
With CERTKV_OMIT_TRIGGER=1 only 100 clients connect at a time. CERTKV_KEY_BITS and CERTKV_CLIENT_COUNT give variants.
"""
import asyncio
import collections
import contextlib
import gc
import os
import socket
import ssl
import subprocess
import time

from cluster import Cluster, KIB, assert_behavior, raise_descriptor_limit, require_setup, run_scenario, wait_until

CLIENT_COUNT, KEY_BITS = int(os.environ.get("CERTKV_CLIENT_COUNT", 3000)), os.environ.get("CERTKV_KEY_BITS", 4096)
CONCURRENT_COUNT = 100 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else CLIENT_COUNT
LOAD_SECONDS = 45


async def send_get(port, context, request, counts):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    incoming, outgoing, is_signed = ssl.MemoryBIO(), ssl.MemoryBIO(), False
    session = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
    with contextlib.closing(writer):
        for step in (session.do_handshake, lambda: session.write(request), session.read):
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    result = step()
                    break
                writer.write(outgoing.read())
                if not (data := await reader.read(16 * KIB)):
                    raise ConnectionError("closed by the gateway")
                counts["signed"] += not is_signed and data[0] == 22  # the record type of a handshake message
                is_signed = True
                incoming.write(data)
        if not result.startswith(b"HTTP/1.1 "):
            raise ConnectionError("no response")


async def run_clients(port, context, request):
    counts, slots = collections.Counter(), asyncio.Semaphore(CONCURRENT_COUNT)

    async def run_client():
        async with slots:
            while True:
                try:
                    await send_get(port, context, request, counts)
                    counts["answered"] += 1
                    return
                except OSError:
                    counts["failed"] += 1
                    await asyncio.sleep(1)

    async def measure_delay():
        while True:
            start = time.monotonic()
            await asyncio.sleep(0.01)
            counts["max_client_delay_ms"] = max(counts["max_client_delay_ms"], int(1000 * (time.monotonic() - start)))

    monitor, tasks = asyncio.create_task(measure_delay()), []
    for index in range(CLIENT_COUNT):
        tasks.append(asyncio.create_task(run_client()))
        if index % 500 == 0:
            await asyncio.sleep(0)
    for _ in range(LOAD_SECONDS // 5):
        if tasks:
            _, tasks = await asyncio.wait(tasks, timeout=5)
            print(dict(counts))
    monitor.cancel()
    return counts.copy()


def is_serving(port, context, request):
    with contextlib.suppress(OSError), context.wrap_socket(socket.create_connection(("127.0.0.1", port), 5), server_hostname="127.0.0.1") as connection:
        connection.sendall(request)
        return connection.recv(KIB).startswith(b"HTTP/1.1 200")


def check_scenario():
    raise_descriptor_limit(20_000)
    gc.disable()
    with Cluster(gateway_count=2) as cluster:
        cluster.client.load_value("key", "value")
        certificate_path, key_path = f"{cluster.directory}/https.pem", f"{cluster.directory}/https.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", f"rsa:{KEY_BITS}", "-nodes", "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1",
                        "-out", certificate_path, "-keyout", key_path], check=True, capture_output=True)
        cluster.stop_nodes("g1")
        gateway_core, *client_cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, [gateway_core])
        cluster.start_nodes("g1", flags=["--tls-certificate", certificate_path, "--tls-key", key_path])
        os.sched_setaffinity(0, client_cores)
        request = f"GET /v1/keys/key HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {cluster.client.token}\r\n\r\n".encode()
        arguments = (cluster.port + 1, ssl.create_default_context(cafile=certificate_path), request)
        require_setup(wait_until(lambda: is_serving(*arguments), 30), "the HTTPS gateway answers no get within 30 s")
        counts = asyncio.run(run_clients(*arguments))
        description = f"{counts['answered']} of {CLIENT_COUNT} clients got a response within {LOAD_SECONDS} s; the gateway signed {counts['signed']} handshakes, and {counts['failed']} connections failed"
        assert_behavior(4 * counts["answered"] > counts["signed"], description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
