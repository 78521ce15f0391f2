#!/usr/bin/env python3
"""Checks that each request gets its whole reply in time, on persistent connections and without retries, for values of up to 25 MiB.

The gateways may be restarted gracefully, but not killed, paused or cut off from this machine.
A download may end early while no copy of its value is reachable, so compare the time of each IncompleteRead with those of the faults.
"""

import http.client
import time

from gateway_client import ENDPOINTS, MAX_REPLY_SECONDS, create_connection, create_tenant, get_namespace_path, report_violation, run_workers

WORKER_COUNT = 12
LARGE_VALUE_WORKER_COUNT = 2


def exchange_request(connection, token, method, path, value, counts):
    """Returns the status and the body. The status is None if no reply arrived."""
    subject = f"{method} of {path} at {connection.host}:{connection.port}"
    if connection.sock is None:
        try:
            connection.connect()
        except ConnectionRefusedError:
            counts["refused connections"] += 1
            return None, None
        except OSError as error:
            connection.close()
            report_violation(counts, f"connect for {subject}: {error!r}")
            return None, None
    started_at = time.monotonic()
    try:
        connection.request(method, path, value, {"Authorization": "Bearer " + token})
        sent_at = time.monotonic()
        response = connection.getresponse()
        reply_seconds, body = time.monotonic() - sent_at, response.read()
    except (OSError, http.client.HTTPException) as error:
        connection.close()
        report_violation(counts, f"{subject} lost its connection: {error!r}")
        return None, None
    counts[f"{method} {response.status}"] += 1
    counts["replies with Connection: close"] += response.will_close
    counts["replies after 9 s"] += reply_seconds > 9
    if (upload_seconds := sent_at - started_at) + reply_seconds > 10:
        print(time.strftime("%T"), f"{subject}: {len(value or '')} bytes sent in {upload_seconds:.2f} s, reply after {reply_seconds:.2f} s", flush=True)
    if reply_seconds > MAX_REPLY_SECONDS:
        report_violation(counts, f"{subject} got {response.status} after {reply_seconds:.2f} s")
    return response.status, body


def run_worker(index, generator, deadline, counts):
    name, token = create_tenant("connections")
    path = ("/v1/keys", get_namespace_path(name) + "/values")[index % 2] + "/key"
    is_large = index < LARGE_VALUE_WORKER_COUNT
    connection = create_connection(ENDPOINTS[index % len(ENDPOINTS)])
    current_hash, pending_hashes = None, set()
    while time.monotonic() < deadline:
        if is_large:
            connection.close()
            time.sleep(4)
            connection = create_connection(generator.choice(ENDPOINTS))
        value = generator.randbytes(generator.randint(1 << 20, 25 << 20) if is_large else int(2 ** generator.uniform(7, 16)))
        status, _ = exchange_request(connection, token, "PUT", path, value, counts)
        if status == 200:
            current_hash = hash(value)
            counts["large values"] += is_large
        elif status in (None, 504):
            pending_hashes.add(hash(value))
        for _ in range(3):
            status, body = exchange_request(connection, token, "GET", path, None, counts)
            if status in (200, 404):
                actual_hash = hash(body) if status == 200 else None
                if actual_hash != current_hash and actual_hash not in pending_hashes:
                    report_violation(counts, f"get of {name}/key returned {status} with {len(body)} bytes that are not the current value")
                pending_hashes.discard(actual_hash)
                current_hash = actual_hash
            time.sleep(0.05)


if __name__ == "__main__":
    run_workers(__doc__, run_worker, WORKER_COUNT, "GET 200")
