#!/usr/bin/env python3
"""Creates and revokes a token every second. Checks that no gateway rejects it before, or accepts it 5 s afterwards.

The tenant's other token must work throughout, as in a rotation. Probes alternate between the two APIs.
"""

import argparse
import collections
import concurrent.futures
import random
import sys
import time

from gateway_client import ENDPOINTS, NO_REPLY, call_admin, create_tenant, get_namespace_path, report_violation, send_request

MAX_DELAY_SECONDS = 5
# A gateway must learn a token before a partition begins, and miss its revocation afterwards.
TOKEN_LIFETIME_SECONDS = 8
PROBE_DELAYS_SECONDS = (0, 1, 2, 3, 3.5, 4, 4.5, 5, 6, 9, 15)
SUBJECTS = ("tenant", "token", "admin token", "token")
ACCEPTED, REJECTED = 404, 401
probe_pool = concurrent.futures.ThreadPoolExecutor(2048)
counts = collections.Counter()


def start_probes(name, token, is_admin=False):
    """Reads an absent key through every gateway. Each future has the endpoint, the send time and the status."""

    def probe_gateway(endpoint):
        prefix = get_namespace_path(name) + "/values" if is_admin or random.getrandbits(1) else "/v1/keys"
        return endpoint, time.monotonic(), send_request(endpoint, token, "GET", prefix + "/absent")[0]

    return [probe_pool.submit(probe_gateway, endpoint) for endpoint in ENDPOINTS]


def check_token(subject):
    """Returns the endpoint, the seconds since the acknowledgement and the status of each probe after the revocation."""
    name, other_token = create_tenant("revocation")
    is_admin = subject == "admin token"
    tokens_path = "/tokens" if is_admin else f"/tenants/{name}/tokens"
    _, created = call_admin("POST", tokens_path, None if is_admin else {})
    first_probes = start_probes(name, created["token"], is_admin)
    time.sleep(TOKEN_LIFETIME_SECONDS)
    valid_probes = [probe for probe in first_probes if probe.done()]
    status, reply = call_admin("DELETE", f"/tenants/{name}" if subject == "tenant" else f"{tokens_path}/{created['id']}")
    acknowledged_at = time.monotonic()
    if status // 100 != 2 and status != 404:
        raise RuntimeError(f"revoke a token of {name}: status {status}: {reply}")
    probes = []
    for delay in PROBE_DELAYS_SECONDS:
        time.sleep(max(0, acknowledged_at + delay - time.monotonic()))
        probes += start_probes(name, created["token"], is_admin)
        if subject != "tenant" and delay in (0, MAX_DELAY_SECONDS):
            valid_probes += start_probes(name, other_token)
    concurrent.futures.wait(valid_probes)
    results = [(endpoint, sent_at - acknowledged_at, status) for endpoint, sent_at, status in (p.result() for p in probes)]
    call_admin("DELETE", f"/tenants/{name}")
    for endpoint, delay, status in results:
        if delay >= MAX_DELAY_SECONDS and status not in (REJECTED, 503, NO_REPLY):
            report_violation(counts, f"{endpoint} answered {status} to a token of {name} {delay:.2f} s after the revocation of the {subject}")
    for endpoint, _, status in (probe.result() for probe in valid_probes):
        if status not in (ACCEPTED, 503, NO_REPLY):
            report_violation(counts, f"{endpoint} answered {status} to a valid token of {name}, around the revocation of the {subject}")
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("duration_seconds", type=int)
    # After a long outage, thousands of threads wait for the interpreter lock. At the default 5 ms, their wakeups starve the probes.
    sys.setswitchinterval(0.25)
    checks = []
    with concurrent.futures.ThreadPoolExecutor(256) as check_pool:
        for index in range(parser.parse_args().duration_seconds):
            checks.append(check_pool.submit(check_token, SUBJECTS[index % len(SUBJECTS)]))
            time.sleep(1)
    results = [result for check in checks for result in check.result()]
    late_statuses = collections.Counter(status for _, delay, status in results if delay >= MAX_DELAY_SECONDS)
    accepted_delays = [delay for _, delay, status in results if status == ACCEPTED]
    print(f"{len(checks)} revocations; statuses from {MAX_DELAY_SECONDS} s on: {dict(late_statuses)};",
          f"{len(accepted_delays)} accepted, the last after {max(accepted_delays, default=0):.2f} s; {counts['violations']} violations")
    sys.exit(counts["violations"] > 0)


if __name__ == "__main__":
    main()
