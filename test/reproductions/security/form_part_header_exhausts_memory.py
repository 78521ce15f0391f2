#!/usr/bin/env python3
"""A tenant starts up to 5,000 Workers KV multipart puts of 56 KB each. Each one sends 9,900 short fields of its first
part's header, and then the rest of that header at 1 KiB per 5 s.

Fails if the gateway (default flags, --memory-budget 512 MiB) exceeds 2 GiB of resident memory; the load stops there.
The puts may be refused. With CERTKV_OMIT_TRIGGER=1 the header has the same length and one field.
"""
import contextlib
import itertools
import os
import string
import time

from cluster import Cluster, KIB, MIB, assert_behavior, raise_descriptor_limit, run_scenario

CONNECTION_COUNT, FIELD_COUNT, MAX_RESIDENT_MIB, LOAD_SECONDS, SEND_INTERVAL_SECONDS = 5000, 9900, 2048, 40, 5


def get_resident_mib(process_id):
    with open(f"/proc/{process_id}/statm") as file:
        return int(file.read().split()[1]) * os.sysconf("SC_PAGE_SIZE") // MIB


def build_form_start():
    names = itertools.islice(itertools.product(string.ascii_lowercase, repeat=3), FIELD_COUNT)
    fields = "".join("".join(name) + ":\n" for name in names)
    if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
        fields = "a:".ljust(len(fields) - 1, "a") + "\n"
    return f'--boundary\r\nContent-Disposition: form-data; name="value"\r\n{fields}Last: {"a" * 6000}'.encode()


def check_scenario():
    raise_descriptor_limit(20_000)
    form_start = build_form_start()
    with Cluster() as cluster, contextlib.ExitStack() as stack:
        client, process_id = cluster.client, cluster.processes["g0"].pid
        client.load_value("key", "value")
        initial_mib = peak_mib = get_resident_mib(process_id)
        connections, sent_at, deadline = [], time.monotonic(), time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline and peak_mib <= MAX_RESIDENT_MIB:
            for _ in range(min(25, CONNECTION_COUNT - len(connections))):
                with contextlib.suppress(OSError):
                    connections.append(stack.enter_context(client.open_raw_request(
                        "PUT", client.namespace_path + "/values/key", "Content-Type: multipart/form-data; boundary=boundary",
                        f"Content-Length: {64 * KIB}", body=form_start)))
            if time.monotonic() > sent_at + SEND_INTERVAL_SECONDS:
                sent_at = time.monotonic()
                for connection in connections:
                    with contextlib.suppress(OSError):
                        connection.sendall(b"a" * KIB)
            time.sleep(0.1)
            peak_mib = max(peak_mib, get_resident_mib(process_id))
        description = f"{len(connections)} requests with {len(connections) * len(form_start) // MIB} MiB in total took the gateway from {initial_mib} to {peak_mib} MiB"
        assert_behavior(cluster.is_running("g0") and peak_mib <= MAX_RESIDENT_MIB, f"{description}; expected a running gateway with at most {MAX_RESIDENT_MIB} MiB")
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
