#!/usr/bin/env python3
"""Checks Workers KV bulk puts and gets of several keys. Each key has one writer, which knows its possible values."""

import argparse
import collections
import concurrent.futures
import random
import sys
import time

from gateway_client import ENDPOINTS, NO_REPLY, create_tenant, send_request

WRITER_COUNT = 8
KEYS_PER_WRITER = 8


def make_value(generator):
    """Returns unique text of 256 bytes to 1 MiB, with characters that JSON escapes."""
    return generator.randbytes(int(2 ** generator.uniform(7, 19))).hex().replace("00", '"\n')


def run_writer(seed, deadline):
    generator, counts = random.Random(seed), collections.Counter()
    name, token = create_tenant("bulk")
    path = f"/client/v4/accounts/soak/storage/kv/namespaces/{name}/bulk"
    keys = [f"key-{index}" for index in range(KEYS_PER_WRITER)]
    # A put of unknown outcome may take effect at any later time, but only once.
    current_values, pending_hashes = dict.fromkeys(keys), {key: set() for key in keys}
    while time.monotonic() < deadline:
        values = {key: make_value(generator) for key in generator.sample(keys, 3)}
        items = [{"key": key, "value": value} for key, value in values.items()]
        status, _ = send_request(generator.choice(ENDPOINTS), token, "PUT", path, items)
        counts[f"put {status}"] += 1
        if status == 200:
            current_values.update(values)
        elif status in (NO_REPLY, 504):
            for key, value in values.items():
                pending_hashes[key].add(hash(value))
        # The later gets at one gateway use its caches.
        for endpoint in [generator.choice(ENDPOINTS)] * 3:
            status, reply = send_request(endpoint, token, "POST", path + "/get", {"keys": keys})
            counts[f"get {status}"] += 1
            for key in keys if status == 200 else ():
                value = reply["result"]["values"][key]
                if value != current_values[key] and hash(value) not in pending_hashes[key]:
                    counts["violations"] += 1
                    print(time.strftime("%T"), f"VIOLATED {endpoint} {name}/{key} is {value!r:.40}, expected {current_values[key]!r:.40}", flush=True)
                pending_hashes[key].discard(hash(value))
                current_values[key] = value
        time.sleep(0.5)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("duration_seconds", type=int)
    parser.add_argument("seed", type=int)
    arguments = parser.parse_args()
    deadline = time.monotonic() + arguments.duration_seconds
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as pool:
        counts = sum(pool.map(lambda index: run_writer(f"{arguments.seed}-{index}", deadline), range(WRITER_COUNT)), collections.Counter())
    print(dict(sorted(counts.items())))
    sys.exit(counts["violations"] > 0 or counts["get 200"] == 0)


if __name__ == "__main__":
    main()
