#!/usr/bin/env python3
"""Sends a few requests of each kind to every gateway, and writes the milliseconds of their stages as CSV to standard output.

It creates the tenant TENANT, checks every answer, and runs until it is terminated. Each gateway has one request in flight,
so a stall delays the following samples, and the percentiles of a period with stalls are too low.
"""

import argparse
import csv
import http.client
import json
import os
import pathlib
import queue
import random
import sys
import threading
import time

STAGES = ["authenticate", "queue", "receive", "index", "store", "fetch", "retry", "total"]
# An index leader caches values of up to 8 KiB, so only a larger one must come from a storage node.
SMALL_VALUE_BYTES, FETCHED_VALUE_BYTES = 512, 9 << 10


class Gateway:
    def __init__(self, endpoint, token):
        self.address, self.token = endpoint.removeprefix("http://"), token
        self.connection = http.client.HTTPConnection(self.address, timeout=15)

    def send_request(self, method, path, content=None):
        try:
            self.connection.request(method, path, content, {"Authorization": "Bearer " + self.token, "X-Server-Timing": "1"})
            response = self.connection.getresponse()
            return response.status, response.read(), response.getheader("Server-Timing", "")
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return 0, b"", ""


def sample_gateway(gateway, other_gateway, interval, rows):
    def record_request(kind, method, path, content=None, expected=None):
        time.sleep(random.expovariate(1 / interval))
        started_at = time.time()
        status, answer, timing = gateway.send_request(method, path, content)
        row = dict(stage.split(";dur=") for stage in timing.split(", ") if stage)
        rows.put(row | {
            "time": f"{started_at:.3f}", "gateway": gateway.address, "kind": kind, "client": f"{1000 * (time.time() - started_at):.3f}",
            "status": "wrong" if expected and status < 500 and status and answer != expected else status,
        })
        return status

    while True:
        path, value = "/v1/keys/" + os.urandom(8).hex(), os.urandom(SMALL_VALUE_BYTES)
        if record_request("put", "PUT", path, value) == 200:
            for _ in range(3):
                record_request("cached_get", "GET", path, expected=value)
        value = os.urandom(FETCHED_VALUE_BYTES)
        if other_gateway.send_request("PUT", path, value)[0] == 200:
            record_request("uncached_get", "GET", path, expected=value)
        record_request("list", "GET", "/v1/keys?limit=100")
        record_request("delete", "DELETE", path)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=pathlib.Path)
    parser.add_argument("tenant")
    parser.add_argument("--rate", type=float, default=300, help="highest number of requests per second")
    arguments = parser.parse_args()
    endpoints = (arguments.cluster_directory / "endpoints").read_text().strip().split(",")
    administrator = Gateway(endpoints[0], (arguments.cluster_directory / "admin-token").read_text().strip())
    status, answer, _ = administrator.send_request("POST", "/v1/admin/tenants", json.dumps({"name": arguments.tenant}))
    if status != 201:
        sys.exit(f"create tenant {arguments.tenant}: status={status} {answer.decode()}")
    token, rows = json.loads(answer)["token"], queue.Queue()
    for index, endpoint in enumerate(endpoints):
        gateways = Gateway(endpoint, token), Gateway(endpoints[index - 1], token)
        threading.Thread(target=sample_gateway, args=(*gateways, len(endpoints) / arguments.rate, rows), daemon=True).start()
    writer = csv.DictWriter(sys.stdout, ["time", "gateway", "kind", "status", "client", *STAGES], restval=0, lineterminator="\n")
    writer.writeheader()
    while True:
        writer.writerow(rows.get())
        sys.stdout.flush()


if __name__ == "__main__":
    main()
