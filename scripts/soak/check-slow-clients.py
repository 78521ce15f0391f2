#!/usr/bin/env python3
"""Checks that 2,000 slow downloads and 500 slow uploads of 25 MiB through the first gateway all finish.

Each takes between a third of the duration and all of it. The gateway needs 14 GiB for temporary files.
"""

import http.client
import json
import random
import time

from gateway_client import ENDPOINTS, create_connection, create_tenant, report_violation, run_workers

DOWNLOAD_COUNT, UPLOAD_COUNT = 2000, 500
TENANT_COUNT, VALUE_COUNT = 5, 20
VALUE_BYTES, STEP_BYTES = 25 << 20, 256 << 10
START_SECONDS = 10


def pace_offsets(duration_seconds):
    start = time.monotonic()
    for offset in range(0, VALUE_BYTES, STEP_BYTES):
        time.sleep(max(0, start + duration_seconds * offset / VALUE_BYTES - time.monotonic()))
        yield offset


def upload_value(connection, token, key, value, duration_seconds):
    """Returns the hash that the gateway has stored, or its error."""
    steps = (value[offset:offset + STEP_BYTES] for offset in pace_offsets(duration_seconds))
    connection.request("PUT", f"/v1/keys/{key}", steps, {"Authorization": "Bearer " + token, "Content-Length": VALUE_BYTES})
    reply = json.load(connection.getresponse())
    return reply.get("hash", reply)


def find_download_error(connection, token, key, value, duration_seconds):
    connection.request("GET", f"/v1/keys/{key}", headers={"Authorization": "Bearer " + token})
    response = connection.getresponse()
    for offset in pace_offsets(duration_seconds):
        if response.read(STEP_BYTES) != value[offset:offset + STEP_BYTES]:
            return f"status {response.status}, wrong or missing bytes after offset {offset}"
    return None


def store_values():
    """Returns the token, key, value and hash of each."""
    tokens, connection = [create_tenant("slow")[1] for _ in range(TENANT_COUNT)], create_connection(ENDPOINTS[0])
    items = [(tokens[index % TENANT_COUNT], index, random.Random(index).randbytes(VALUE_BYTES)) for index in range(VALUE_COUNT)]
    return [(*item, upload_value(connection, *item, 0)) for item in items]


def run_worker(index, generator, deadline, counts):
    token, key, value, expected_hash = STORED_VALUES[index % VALUE_COUNT]
    time.sleep(generator.uniform(0, START_SECONDS))
    kind = "download" if index < DOWNLOAD_COUNT else "upload"
    connection, duration_seconds = create_connection(ENDPOINTS[0]), generator.uniform(1 / 3, 1) * (deadline - time.monotonic())
    try:
        if kind == "download":
            error = find_download_error(connection, token, key, value, duration_seconds)
        else:
            result = upload_value(connection, token, f"upload-{index}", value, duration_seconds)
            error = None if result == expected_hash else result
    except (OSError, http.client.HTTPException) as exception:
        error = repr(exception)
    connection.close()
    if error:
        report_violation(counts, f"{kind} {index}: {error}")
    counts[f"complete {kind}s"] += not error


if __name__ == "__main__":
    STORED_VALUES = store_values()
    run_workers(__doc__, run_worker, DOWNLOAD_COUNT + UPLOAD_COUNT, "complete uploads")
