#!/usr/bin/env python3
"""Moves the ranges of tenants that are just below their quota. Checks that the usage is exact and that no put gets 403."""

import collections
import concurrent.futures
import random
import time

from gateway_client import (
    ENDPOINTS, PUT_FORMS, RETRYABLE_STATUSES, UNKNOWN_OUTCOME_STATUSES, call_admin, create_limited_tenant, list_index_group_ids, put_text,
    report_violation, run_workers, send_request,
)

WORKER_COUNT = 2
KEYS = [f"key-{index:03d}" for index in range(100)]
MIN_VALUE_BYTES, MAX_VALUE_BYTES = 1900, 2000
# The tenant cannot reach this, unless some keys count twice.
QUOTA_BYTES = (len(KEYS) + 1) * MAX_VALUE_BYTES
MOVES_PER_TENANT = 12


def move_ranges(name, generator):
    """Returns the counts of the moves' statuses."""
    group_ids, counts = list_index_group_ids(), collections.Counter()
    for _ in range(MOVES_PER_TENANT):
        start, end = sorted(generator.sample(KEYS, 2))
        status, _ = call_admin("POST", "/ranges/move", {"tenant": name, "start": start, "end": end, "group_id": generator.choice(group_ids)})
        counts[f"move {status}"] += 1
        time.sleep(0.5)
    return counts


class UsageCheck:
    def __init__(self, generator, counts):
        self.generator, self.counts = generator, counts
        self.name, self.token = create_limited_tenant("usage", {"quota_bytes": QUOTA_BYTES})
        # Size 0 means absent. A write of unknown outcome may take effect at any later time.
        self.sizes, self.pending_sizes = dict.fromkeys(KEYS, 0), collections.defaultdict(list)

    def write_key(self, key):
        endpoint = self.generator.choice(ENDPOINTS)
        if self.generator.random() < 0.05:
            size, (status, _) = 0, send_request(endpoint, self.token, "DELETE", "/v1/keys/" + key)
        else:
            size = self.generator.randint(MIN_VALUE_BYTES, MAX_VALUE_BYTES)
            status = put_text(endpoint, self.name, self.token, self.generator.choice(PUT_FORMS), key, "u" * (size - len('""')))
        self.counts[f"write {status}"] += 1
        if status in (200, 204):
            self.sizes[key] = size
        elif status in UNKNOWN_OUTCOME_STATUSES:
            self.pending_sizes[key].append(size)
        elif status != 503:
            report_violation(self.counts, f"{self.name}/{key} got {status} from {endpoint} with {self.compute_usage(max)} of {QUOTA_BYTES} bytes")

    def compute_usage(self, select_size):
        """Returns the key count and the value bytes, where select_size chooses among each key's possible sizes."""
        sizes = [select_size([size, *self.pending_sizes.get(key, ())]) for key, size in self.sizes.items()]
        return len(sizes) - sizes.count(0), sum(sizes)

    def check_usage(self):
        endpoint = self.generator.choice(ENDPOINTS)
        status, reply = send_request(endpoint, self.token, "GET", "/v1/usage")
        lowest, highest = self.compute_usage(min), self.compute_usage(max)
        self.counts[f"usage {status}" + " with one possible value" * (status == 200 and lowest == highest)] += 1
        usage = (reply["key_count"], reply["value_bytes"]) if status == 200 else None
        if status not in RETRYABLE_STATUSES and not (usage and all(low <= value <= high for low, value, high in zip(lowest, usage, highest))):
            report_violation(self.counts, f"usage of {self.name} at {endpoint}: status {status} and {usage}, expected {lowest} to {highest}")


def run_worker(_, generator, deadline, counts):
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        while time.monotonic() < deadline:
            check = UsageCheck(generator, counts)
            for key in KEYS:
                check.write_key(key)
            moves = pool.submit(move_ranges, check.name, random.Random(generator.random()))
            while not moves.done():
                check.write_key(generator.choice(KEYS))
                check.check_usage()
                check.check_usage()
            counts.update(moves.result())
            call_admin("DELETE", "/tenants/" + check.name)


if __name__ == "__main__":
    run_workers(__doc__, run_worker, WORKER_COUNT, "usage 200 with one possible value")
