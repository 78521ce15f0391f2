#!/usr/bin/env python3
"""A cluster is full of live data. Eight clients keep trying puts of 1 MiB, while one value is deleted every 2 s.

Fails if a put is refused with another code than storage_full. With CERTKV_OMIT_TRIGGER=1, nothing is deleted.
"""
import collections
import os
import threading
import time
import uuid

from cluster import MIB, Cluster, assert_behavior, require_setup, run_scenario, start_thread, wait_until

HAS_DELETES = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"


class SmallCluster(Cluster):
    def start_nodes(self, *names):
        for name in names:
            super().start_nodes(name, flags=("--capacity", "128MiB") if name[0] == "s" else ())


def check_scenario():
    with SmallCluster() as cluster:
        client, key_count = cluster.client, 0
        while client.put_key(f"key-{key_count}", os.urandom(MIB)).status == 200:
            key_count += 1
        require_setup(key_count > 60, f"only key_count={key_count} puts succeeded")
        responses, is_stopped = [], threading.Event()

        def send_puts():
            while not is_stopped.wait(0.5):
                responses.append(client.put_key(uuid.uuid4().hex, os.urandom(MIB)))

        threads = [start_thread(send_puts) for _ in range(8)]
        require_setup(wait_until(lambda: len(responses) > 50 and all(b"storage_full" in response.body for response in responses[-50:]), 120),
                      "puts did not get storage_full 50 times in a row")
        responses.clear()
        for index in range(30):
            if HAS_DELETES:
                client.send_key_request("DELETE", f"key-{index}")
            time.sleep(2)
        is_stopped.set()
        for thread in threads:
            thread.join()
        codes = collections.Counter(response.headers.get("X-Certkv-Error", response.status) for response in responses)
        other_refusals = [response for response in responses if b"its disk is full" in response.body and b"storage_full" not in response.body]
        assert_behavior(not other_refusals, f"puts by result={dict(codes)}; example={other_refusals and other_refusals[0].body}")
        return f"puts by result={dict(codes)}"


if __name__ == "__main__":
    run_scenario(check_scenario)
