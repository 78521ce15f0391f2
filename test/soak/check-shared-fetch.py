#!/usr/bin/env python3
"""Checks the reply time of concurrent gets of one uncached value, which share a fetch while its copies are unreachable.

It needs at least 2 gateways. They may be restarted gracefully, but not killed, paused or cut off from this machine.
"""

import concurrent.futures
import http.client
import time

from gateway_client import ENDPOINTS, MAX_REPLY_SECONDS, NO_REPLY, create_connection, create_tenant, get_namespace_path, report_violation, run_workers

# Above 32 KiB, a get also waits for bandwidth and memory. Much larger values would congest the network and delay
# other replies, because up to GETS_PER_ROUND are sent at once when an outage ends.
VALUE_BYTES = 40 << 10
GET_INTERVAL_SECONDS = 0.05
GETS_PER_ROUND = 280


def measure_request(endpoint, token, method, path, value=None):
    """Returns the status, or NO_REPLY, the body and the seconds from the end of the request to the reply."""
    connection = create_connection(endpoint)
    sent_at = time.monotonic()
    try:
        connection.request(method, path, value, {"Authorization": "Bearer " + token})
        sent_at = time.monotonic()
        response = connection.getresponse()
        reply_seconds = time.monotonic() - sent_at
        return response.status, response.read(), reply_seconds
    except (OSError, http.client.HTTPException):
        return NO_REPLY, None, time.monotonic() - sent_at
    finally:
        connection.close()


def send_gets(endpoint, token, path):
    """Starts a get every GET_INTERVAL_SECONDS until one succeeds, and returns the results of all."""
    with concurrent.futures.ThreadPoolExecutor(GETS_PER_ROUND) as pool:
        futures = []
        while len(futures) < GETS_PER_ROUND and not any(future.done() and future.result()[0] == 200 for future in futures):
            futures.append(pool.submit(measure_request, endpoint, token, "GET", path))
            time.sleep(GET_INTERVAL_SECONDS)
    return [future.result() for future in futures]


def run_worker(index, generator, deadline, counts):
    name, token = create_tenant("shared-fetch")
    # A put enters the cache of its own gateway, so the gets use another.
    endpoint, put_endpoint = ENDPOINTS[index // 2], ENDPOINTS[index // 2 - 1]
    prefix = ("/v1/keys", get_namespace_path(name) + "/values")[index % 2]
    put_count = 0
    while time.monotonic() < deadline:
        # A new key each time, because a put of unknown outcome may take effect later.
        put_count += 1
        path, value = f"{prefix}/key-{put_count}", generator.randbytes(VALUE_BYTES)
        put_status = measure_request(put_endpoint, token, "PUT", path, value)[0]
        # An outage that begins during this interval finds the value uncached.
        time.sleep(4)
        for status, body, reply_seconds in send_gets(endpoint, token, path) if put_status == 200 else ():
            counts[f"get {status}"] += 1
            counts["replies after 9 s"] += reply_seconds > 9
            counts["replies after 10 s"] += reply_seconds > 10
            if reply_seconds > MAX_REPLY_SECONDS or status == 404 or status == 200 and body != value:
                report_violation(counts, f"get of {name} {path} at {endpoint}: status {status} after {reply_seconds:.2f} s, is expected value: {body == value}")
        measure_request(endpoint, token, "DELETE", path)


if __name__ == "__main__":
    run_workers(__doc__, run_worker, 2 * len(ENDPOINTS), "replies after 9 s")
