#!/usr/bin/env python3
"""Fills tenants to their quota through all gateways and both APIs, with one put in progress. Checks the refusals and the usage."""

import time

from gateway_client import (
    CONTENT_TYPE, ENDPOINTS, PUT_FORMS, RETRYABLE_STATUSES, UNKNOWN_OUTCOME_STATUSES, call_admin, create_limited_tenant, put_text, report_violation,
    run_workers, send_until_answered,
)

WORKER_COUNT = 4
QUOTA_BYTES = 2_000_000
MAX_VALUE_BYTES = 50_000
REFUSALS_PER_TENANT = 30
# A gateway admits a put, and a further 1% of the quota, if the index does not report the usage within this time.
MEASUREMENT_TIMEOUT_SECONDS = 0.5
RECOVERY_TIMEOUT_SECONDS = 180


class QuotaCheck:
    def __init__(self, generator, counts):
        self.generator, self.counts = generator, counts
        self.name, self.token = create_limited_tenant("quota", {"quota_bytes": QUOTA_BYTES})
        self.stored_sizes, self.unknown_sizes, self.refused_keys = {}, {}, []
        self.key_and_type_bytes = 0

    def expect(self, condition, message):
        if not condition:
            report_violation(self.counts, f"{self.name}: {message}")

    def put_key(self, key, size):
        endpoint, form = self.generator.choice(ENDPOINTS), self.generator.choice(PUT_FORMS)
        status = put_text(endpoint, self.name, self.token, form, key, "q" * (size - len('""')))
        if status in (200, *UNKNOWN_OUTCOME_STATUSES):
            # Only the native API stores a content type.
            self.key_and_type_bytes += len(key) + (len(CONTENT_TYPE) if form == "native" else 0)
        self.counts[f"put {status}"] += 1
        self.expect(status in (200, 403, *RETRYABLE_STATUSES), f"put of {key} got {status}")
        return status

    def fill_quota(self):
        limit_bytes = QUOTA_BYTES + len(ENDPOINTS) * QUOTA_BYTES // 100 + MAX_VALUE_BYTES
        refusal_count = 0
        while refusal_count < REFUSALS_PER_TENANT and sum(self.stored_sizes.values()) <= limit_bytes:
            key, size = f"{self.generator.getrandbits(64):016x}", int(MAX_VALUE_BYTES * 2 ** self.generator.uniform(-5, 0))
            sent_at = time.monotonic()
            status = self.put_key(key, size)
            is_near_quota = self.get_possible_bytes() + self.key_and_type_bytes >= QUOTA_BYTES
            if is_near_quota and (time.monotonic() - sent_at >= MEASUREMENT_TIMEOUT_SECONDS or status in RETRYABLE_STATUSES):
                limit_bytes += QUOTA_BYTES // 100 + size
                self.counts["puts that may be unmeasured"] += 1
            if status == 200:
                self.stored_sizes[key] = size
            elif status in UNKNOWN_OUTCOME_STATUSES:
                self.unknown_sizes[key] = size
            else:
                self.refused_keys.append(key)
            if status == 403:
                refusal_count += 1
                self.expect(is_near_quota, f"got 403 with at most {self.get_possible_bytes()} bytes")
        stored_bytes = sum(self.stored_sizes.values())
        self.expect(stored_bytes <= limit_bytes, f"stored {stored_bytes} bytes, expected at most {limit_bytes}")
        self.counts[f"tenants below {100 + 5 * ((100 * stored_bytes // QUOTA_BYTES - 100) // 5 + 1)}% of the quota"] += 1

    def get_possible_bytes(self):
        return sum(self.stored_sizes.values()) + sum(self.unknown_sizes.values())

    def check_contents(self):
        usage = send_until_answered(self.token, "GET", "/v1/usage")[1]["value_bytes"]
        stored_bytes = sum(self.stored_sizes.values())
        self.expect(stored_bytes <= usage <= self.get_possible_bytes(), f"usage is {usage}, expected {stored_bytes} to {self.get_possible_bytes()}")
        listed_keys = {entry["key"] for entry in send_until_answered(self.token, "GET", "/v1/keys")[1]["keys"]}
        self.expect(listed_keys >= self.stored_sizes.keys(), f"acknowledged keys {self.stored_sizes.keys() - listed_keys} are absent")
        self.expect(listed_keys.isdisjoint(self.refused_keys), f"refused keys {listed_keys.intersection(self.refused_keys)} are present")

    def check_recovery(self):
        for key in sorted(self.stored_sizes, key=self.stored_sizes.get)[-40:]:
            for method, expected in (("GET", 200), ("DELETE", 204)):
                status, _ = send_until_answered(self.token, method, "/v1/keys/" + key)
                self.expect(status == expected, f"{method} of {key} got {status}, expected {expected}")
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (status := self.put_key("after-deletes", 100)) != 200 and time.monotonic() < deadline:
            time.sleep(0.2)
        self.expect(status == 200, f"a put got {status} {RECOVERY_TIMEOUT_SECONDS} s after the deletes")


def run_worker(_, generator, deadline, counts):
    while time.monotonic() < deadline:
        check = QuotaCheck(generator, counts)
        check.fill_quota()
        check.check_contents()
        check.check_recovery()
        call_admin("DELETE", "/tenants/" + check.name)


if __name__ == "__main__":
    run_workers(__doc__, run_worker, WORKER_COUNT, "put 403")
