#!/usr/bin/env python3
"""Checks Workers KV bulk puts and gets of several keys. Each key has one writer, which knows its possible values."""

import time

from gateway_client import ENDPOINTS, UNKNOWN_OUTCOME_STATUSES, create_tenant, get_namespace_path, report_violation, run_workers, send_request

WRITER_COUNT = 8
KEYS_PER_WRITER = 8


def make_value(generator):
    """Returns unique text of 256 bytes to 3 MiB, with characters that JSON escapes or that UTF-8 encodes in several bytes."""
    exponent = generator.uniform(19, 20.4) if generator.random() < 0.03 else generator.uniform(7, 19)
    text = generator.randbytes(int(2**exponent)).hex().replace("00", '"\n').replace("11", "\\\u00e9").replace("22", "\U0001f600")
    # json.dumps writes these as a run of surrogate pairs.
    supplementary_text = "".join(chr(generator.randint(0x10000, 0x10FFFF)) for _ in range(generator.randint(1, 24)))
    return text.replace("33", supplementary_text + generator.choice(("", "\u4e2d", "\u00e9")))


def run_writer(_, generator, deadline, counts):
    name, token = create_tenant("bulk")
    path = get_namespace_path(name) + "/bulk"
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
        elif status in UNKNOWN_OUTCOME_STATUSES:
            for key, value in values.items():
                pending_hashes[key].add(hash(value))
        # The later gets at one gateway use its caches.
        for endpoint in [generator.choice(ENDPOINTS)] * 3:
            status, reply = send_request(endpoint, token, "POST", path + "/get", {"keys": keys})
            counts[f"get {status}"] += 1
            for key in keys if status == 200 else ():
                value = reply["result"]["values"][key]
                if value != current_values[key] and hash(value) not in pending_hashes[key]:
                    report_violation(counts, f"{endpoint} {name}/{key} is {value!r:.40}, expected {current_values[key]!r:.40}")
                pending_hashes[key].discard(hash(value))
                current_values[key] = value
        time.sleep(0.5)


if __name__ == "__main__":
    run_workers(__doc__, run_writer, WRITER_COUNT, "get 200")
