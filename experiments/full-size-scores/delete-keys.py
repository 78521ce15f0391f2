#!/usr/bin/env python3
"""Usage: delete-keys.py BINARY PORT KEY_COUNT. Times the deletion of all keys of a namespace, and its first lists."""
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import compare

BULK_KEY_COUNT, SETTLING_SECONDS = 10_000, 20


def measure_deletion(directory: Path, port: str, key_count: int) -> str:
    def send_request(method: str, path: str, content: object = None) -> dict:
        url = f"http://127.0.0.1:{port}/client/v4/accounts/any/storage/kv/namespaces{path}"
        headers = {"Authorization": "Bearer " + (directory / "admin-token").read_text().strip(), "Content-Type": "application/json"}
        request = urllib.request.Request(url, content and json.dumps(content).encode(), headers, method=method)
        return json.load(urllib.request.urlopen(request))["result"]

    def time_bulk_requests(method: str, path: str, bodies: list) -> str:
        start, start_cpu = time.monotonic(), compare.read_cpu_seconds(directory)[1]
        with ThreadPoolExecutor(2) as executor:
            assert not any(result["unsuccessful_keys"] for result in executor.map(lambda body: send_request(method, path, body), bodies))
        elapsed = time.monotonic() - start
        time.sleep(SETTLING_SECONDS)
        index_bytes = sum(table.stat().st_size for table in directory.rglob("*.sst"))
        return f"{elapsed:.0f} s, control {compare.read_cpu_seconds(directory)[1] - start_cpu:.0f} CPU s, tables {index_bytes >> 20} MiB"

    def time_list(path: str) -> str:
        start = time.monotonic()
        assert send_request("GET", path) == []
        return f"{1000 * (time.monotonic() - start):.0f}"

    namespace = "/" + send_request("POST", "", {"title": "deleted"})["id"]
    parts = [[f"assets/{index * 0x9E3779B97F4A7C15 % 2**64:016x}" for index in range(start, start + BULK_KEY_COUNT)] for start in range(0, key_count, BULK_KEY_COUNT)]
    puts = time_bulk_requests("PUT", namespace + "/bulk", [[{"key": key, "value": key} for key in part] for part in parts])
    deletes = time_bulk_requests("POST", namespace + "/bulk/delete", parts)
    return f"put: {puts}; delete: {deletes}; lists, ms: {time_list(namespace + '/keys')}, {time_list(namespace + '/keys')}"


def main() -> None:
    binary, port, key_count = sys.argv[1:]
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        try:
            subprocess.run([binary, "cluster", "up", "--dir", directory, "--port", port, "--detach"], check=True, stdout=subprocess.DEVNULL)
            print(binary, measure_deletion(directory, port, int(key_count)))
        finally:
            subprocess.run([binary, "cluster", "down", "--dir", directory], check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
