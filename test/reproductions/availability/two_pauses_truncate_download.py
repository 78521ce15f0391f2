#!/usr/bin/env python3
"""A gateway is paused twice for 10 s, 20 ms apart, while it streams values whose keys do not change, and whose copies are all readable.

Fails if a download ends early after status 200. With CERTKV_OMIT_TRIGGER=1, there is no second pause.
"""
import http.client
import os
import signal
import threading
import time

from cluster import MIB, Cluster, assert_behavior, require_setup, run_scenario, start_thread, wait_until

ROUND_COUNT = 2


def check_scenario():
    with Cluster() as cluster:
        values = {f"key-{index}": os.urandom(25 * MIB) for index in range(6)}
        for key, value in values.items():
            cluster.client.load_value(key, value)
        cluster.stop_nodes("g0")
        cluster.start_nodes("g0", flags=("--cache", "1MiB"))  # Stands in for values that are not cached.
        cluster.require_healthy()
        is_finished, completed, truncated = threading.Event(), [], []

        def download_repeatedly(key):
            while not is_finished.is_set():
                connection = http.client.HTTPConnection("127.0.0.1", cluster.port, timeout=120)
                try:
                    connection.request("GET", f"/v1/keys/{key}", headers={"Authorization": f"Bearer {cluster.client.token}"})
                    response = connection.getresponse()
                    if response.read() == values[key]:
                        completed.append(key)
                except http.client.IncompleteRead as error:
                    truncated.append(len(error.partial))
                except (OSError, http.client.HTTPException) as error:
                    print(f"key={key} error={error!r}")
                finally:
                    connection.close()

        threads = [start_thread(download_repeatedly, key) for key in 2 * list(values)]
        for _ in range(ROUND_COUNT):
            expected_count = len(completed) + 2 * len(values)
            require_setup(wait_until(lambda count=expected_count: len(completed) >= count, 120), "the downloads make no progress")
            if truncated:
                break
            for _ in range(1 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 2):
                cluster.signal_node("g0", signal.SIGSTOP)
                time.sleep(10)
                cluster.signal_node("g0", signal.SIGCONT)
                time.sleep(0.02)
        is_finished.set()
        for thread in threads:
            thread.join()
        print(*[line for line in cluster.read_file("g0.stderr").splitlines() if "ended a download early" in line][:2], sep="\n")
        assert_behavior(not truncated, f"after status 200, downloads of {25 * MIB} bytes ended at sizes={truncated}, although every storage node was up")
        return f"download_count={len(completed)}, and none ended early"


if __name__ == "__main__":
    run_scenario(check_scenario)
