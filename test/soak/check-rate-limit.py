#!/usr/bin/env python3
"""Exceeds a tenant's rate limit on each gateway. Checks the admitted rate, that 429 has no effect, and that another tenant gets none."""

import collections
import math
import time

from gateway_client import (
    ENDPOINTS, NO_REPLY, PUT_FORMS, RETRYABLE_STATUSES, UNKNOWN_OUTCOME_STATUSES, call_admin, create_limited_tenant, create_tenant,
    get_namespace_path, put_text, report_violation, run_workers, send_request, send_until_answered,
)

REQUESTS_PER_SECOND = 5
ROUND_SECONDS = 20
SUCCESS_STATUSES = (200, 204)
Attempt = collections.namedtuple("Attempt", "sent_at received_at status")


def get_allowance(seconds):
    """Returns how many requests a gateway admits in that time, with a burst of one second."""
    return REQUESTS_PER_SECOND * (1 + max(seconds, 0))


def is_over_limit(attempts):
    """Reports whether more requests than allowed succeeded in an interval that ends with the last attempt."""
    success_count = 0
    for attempt in reversed(attempts):
        # The gateway may have restarted, which allows a new burst.
        if attempt.status == NO_REPLY:
            break
        success_count += attempt.status in SUCCESS_STATUSES
        if success_count > get_allowance(attempts[-1].received_at - attempt.sent_at):
            return True
    return False


def is_refusal_due(attempts):
    """Reports whether admitting the last attempt could have exceeded the allowance of some interval."""
    admitted_count = 1
    for attempt in reversed(attempts[:-1]):
        admitted_count += attempt.status != 429
        if admitted_count > get_allowance(attempts[-1].sent_at - attempt.received_at):
            return True
    return False


def send_write(endpoint, name, token, generator, possible_presence):
    """Puts a new key or deletes a present one, updates the key's set in possible_presence, and returns the status."""
    present_keys = [key for key, presence in possible_presence.items() if presence == {True}]
    is_put = not present_keys or generator.random() < 0.7
    if is_put:
        key = f"key-{len(possible_presence)}"
        possible_presence[key] = {False}
        status = put_text(endpoint, name, token, generator.choice(PUT_FORMS), key, key)
    else:
        key, prefix = generator.choice(present_keys), generator.choice(("/v1/keys", get_namespace_path(name) + "/values"))
        status, _ = send_request(endpoint, token, "DELETE", f"{prefix}/{key}")
    if status in SUCCESS_STATUSES + UNKNOWN_OUTCOME_STATUSES:
        possible_presence[key] = {is_put} if status in SUCCESS_STATUSES else {True, False}
    return status


def check_round(endpoint, unlimited_token, generator, counts):
    name, token = create_limited_tenant("rate-limit", {"requests_per_second": REQUESTS_PER_SECOND})
    attempts, possible_presence = [], {}
    deadline = time.monotonic() + ROUND_SECONDS
    while (sent_at := time.monotonic()) < deadline:
        if generator.getrandbits(1):
            status = send_write(endpoint, name, token, generator, possible_presence)
        else:
            status, _ = send_request(endpoint, token, "GET", generator.choice(("/v1/keys", get_namespace_path(name) + "/keys")))
        attempts.append(Attempt(sent_at, math.inf if status == NO_REPLY else time.monotonic(), status))
        counts[f"limited {status}"] += 1
        if status not in (429, *SUCCESS_STATUSES, *RETRYABLE_STATUSES) or is_over_limit(attempts) or status == 429 and not is_refusal_due(attempts):
            report_violation(counts, f"{name} at {endpoint} got {status} with a limit of {REQUESTS_PER_SECOND}/s; last attempts: {attempts[-12:]}")
        if status == 429:
            status, _ = send_request(endpoint, unlimited_token, "GET", "/v1/keys/absent")
            counts[f"unlimited {status}"] += 1
            if status not in (404, 503, NO_REPLY):
                report_violation(counts, f"a tenant without a limit got {status} from {endpoint}")
        time.sleep(generator.uniform(0, 0.1))
    listed_keys = {entry["key"] for entry in send_until_answered(token, "GET", "/v1/keys", None, (429, *RETRYABLE_STATUSES))[1]["keys"]}
    if wrong_keys := [key for key, presence in possible_presence.items() if (key in listed_keys) not in presence]:
        report_violation(counts, f"{name} lists {listed_keys}, which contradicts the statuses of the writes to {wrong_keys}")
    call_admin("DELETE", "/tenants/" + name)


def run_worker(index, generator, deadline, counts):
    _, unlimited_token = create_tenant("unlimited")
    while time.monotonic() < deadline:
        check_round(ENDPOINTS[index], unlimited_token, generator, counts)


if __name__ == "__main__":
    run_workers(__doc__, run_worker, len(ENDPOINTS), "limited 429")
