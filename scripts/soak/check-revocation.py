#!/usr/bin/env python3
"""Creates and revokes a token every second. Checks that no gateway rejects it before, or accepts it 5 s afterwards."""

import argparse
import collections
import concurrent.futures
import sys
import time

from gateway_client import ENDPOINTS, NO_REPLY, call_admin, create_tenant, send_request

MAX_DELAY_SECONDS = 5
# A gateway must learn a token before a partition begins, and miss its revocation afterwards.
TOKEN_LIFETIME_SECONDS = 8
PROBE_DELAYS_SECONDS = (0, 1, 2, 3, 3.5, 4, 4.5, 5, 6, 9, 15)
ACCEPTED, REJECTED = 404, 401
probe_pool = concurrent.futures.ThreadPoolExecutor(2048)
violations = []


def start_probes(token):
    """Reads an absent key through every gateway. Each future has the endpoint, the send time and the status."""

    def probe_gateway(endpoint):
        return endpoint, time.monotonic(), send_request(endpoint, token, "GET", "/v1/keys/absent")[0]

    return [probe_pool.submit(probe_gateway, endpoint) for endpoint in ENDPOINTS]


def check_token(deletes_tenant):
    """Returns the endpoint, the seconds since the acknowledgement and the status of each probe after the revocation."""
    name, _ = create_tenant("revocation")
    _, created = call_admin("POST", f"/tenants/{name}/tokens", {})
    first_probes = start_probes(created["token"])
    time.sleep(TOKEN_LIFETIME_SECONDS)
    answered = [probe for probe in first_probes if probe.done()]
    status, reply = call_admin("DELETE", f"/tenants/{name}" + ("" if deletes_tenant else f"/tokens/{created['id']}"))
    acknowledged_at = time.monotonic()
    if status // 100 != 2 and status != 404:
        raise RuntimeError(f"revoke a token of {name}: status {status}: {reply}")
    probes = []
    for delay in PROBE_DELAYS_SECONDS:
        time.sleep(max(0, acknowledged_at + delay - time.monotonic()))
        probes += start_probes(created["token"])
    results = [(endpoint, sent_at - acknowledged_at, status) for endpoint, sent_at, status in (p.result() for p in probes)]
    call_admin("DELETE", f"/tenants/{name}")
    for endpoint, delay, status in results:
        if delay >= MAX_DELAY_SECONDS and status not in (REJECTED, 503, NO_REPLY):
            report_violation(f"{endpoint} answered {status} to a token of {name} {delay:.2f} s after its revocation")
    for endpoint, _, status in (probe.result() for probe in answered):
        if status not in (ACCEPTED, 503, NO_REPLY):
            report_violation(f"{endpoint} answered {status} to a new token of {name}")
    return results


def report_violation(message):
    violations.append(message)
    print(time.strftime("%T"), "VIOLATED", message, flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("duration_seconds", type=int)
    checks = []
    with concurrent.futures.ThreadPoolExecutor(256) as check_pool:
        for index in range(parser.parse_args().duration_seconds):
            checks.append(check_pool.submit(check_token, index % 4 == 0))
            time.sleep(1)
    results = [result for check in checks for result in check.result()]
    late_statuses = collections.Counter(status for _, delay, status in results if delay >= MAX_DELAY_SECONDS)
    accepted_delays = [delay for _, delay, status in results if status == ACCEPTED]
    print(f"{len(checks)} revocations; statuses from {MAX_DELAY_SECONDS} s on: {dict(late_statuses)};",
          f"{len(accepted_delays)} accepted, the last after {max(accepted_delays, default=0):.2f} s; {len(violations)} violations")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
