#!/usr/bin/env python3
"""Checks absolute expiry times through both APIs. This machine's clock must agree with most of the cluster's."""

import time

from gateway_client import (
    ENDPOINTS, NO_REPLY, PUT_FORMS, UNKNOWN_OUTCOME_STATUSES, create_tenant, get_namespace_path, put_text, report_violation, run_workers, send_request,
)

WORKER_COUNT = 24
EARLY_TOLERANCE_SECONDS, LATE_TOLERANCE_SECONDS = 1, 2
# The last lifetime is under an hour, so a clock that is an hour ahead would end it.
LIFETIMES_SECONDS = (2, 3, 4, 6, 3000)
POLL_SECONDS = 10


def read_key(endpoint, name, token, form, key):
    """Returns the status, whether the key is present, and its expiry time if that form of read reports one."""
    namespace = get_namespace_path(name)
    if form in ("native get", "workers get"):
        status, _ = send_request(endpoint, token, "GET", f"/v1/keys/{key}" if form == "native get" else f"{namespace}/values/{key}")
        return 200 if status == 404 else status, status == 200, None
    path, entries_field, expiry_field = ("/v1/keys", "keys", "expires_at") if form == "native list" else (namespace + "/keys", "result", "expiration")
    status, reply = send_request(endpoint, token, "GET", f"{path}?prefix={key}")
    entries = reply[entries_field] if status == 200 else []
    return status, bool(entries), (entries[0].get(expiry_field) or 0) if entries else None


def follow_key(name, token, key, generator, counts):
    expires_at, put_form, endpoint = int(time.time()) + generator.choice(LIFETIMES_SECONDS), generator.choice(PUT_FORMS), generator.choice(ENDPOINTS)
    put_status = put_text(endpoint, name, token, put_form, key, key, expires_at)
    counts[f"put {put_form} {put_status}"] += 1
    subject = f"{name}/{key} with expires_at={expires_at}, whose {put_form} put got {put_status} from {endpoint},"
    if put_status not in (200, 503, *UNKNOWN_OUTCOME_STATUSES) and (put_status != 400 or time.time() < expires_at - EARLY_TOLERANCE_SECONDS):
        report_violation(counts, f"{subject} was refused at {time.time():.2f}")
    is_committed, must_be_absent = put_status == 200, put_status not in (200, *UNKNOWN_OUTCOME_STATUSES)
    poll_deadline = time.monotonic() + POLL_SECONDS
    while time.monotonic() < poll_deadline:
        endpoint, form = generator.choice(ENDPOINTS), generator.choice(("native get", "workers get", "native list", "workers list"))
        sent_at = time.time()
        status, is_present, reported_expiry = read_key(endpoint, name, token, form, key)
        observation = f"a {form} at {endpoint} from {sent_at:.2f} to {time.time():.2f}"
        counts[f"read {status}" if status != 200 else "read present" if is_present else "read absent"] += 1
        if status not in (200, 503, NO_REPLY) or reported_expiry not in (None, expires_at):
            report_violation(counts, f"{subject} got status {status} and expiry {reported_expiry} in {observation}")
        elif is_present:
            if must_be_absent or sent_at > expires_at + LATE_TOLERANCE_SECONDS:
                report_violation(counts, f"{subject} is present in {observation}")
            is_committed = True
        elif status == 200 and is_committed:
            if time.time() < expires_at - EARLY_TOLERANCE_SECONDS:
                report_violation(counts, f"{subject} is absent in {observation}")
            must_be_absent = True
        time.sleep(generator.uniform(0, 0.6))


def run_worker(_, generator, deadline, counts):
    name, token = create_tenant("expiry")
    while time.monotonic() < deadline:
        follow_key(name, token, f"{generator.getrandbits(64):016x}", generator, counts)


if __name__ == "__main__":
    run_workers(__doc__, run_worker, WORKER_COUNT, "read present")
