#!/usr/bin/env python3
"""Moves random empty ranges between the index groups of a `certkv cluster up`. Each move adds two routes."""

import argparse
import json
import pathlib
import random
import urllib.request

# A tenant id and a key of 40 bytes.
KEY_BYTES = 48


def call_admin(cluster, path, body=None):
    headers = {"Authorization": "Bearer " + cluster["admin_token"], "Content-Type": "application/json"}
    request = urllib.request.Request(f"{cluster['gateways'][0]}/v1/admin{path}", body and json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, timeout=60) as response:
        return json.loads(response.read() or "null")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=pathlib.Path)
    parser.add_argument("move_count", type=int)
    arguments = parser.parse_args()
    cluster = json.loads((arguments.cluster_directory / "cluster.json").read_text())
    group_ids = sorted({route["group_id"] for route in call_admin(cluster, "/ranges")["ranges"]})
    for _ in range(arguments.move_count):
        prefix = random.randbytes(KEY_BYTES - 1).hex()
        call_admin(cluster, "/ranges/move", {"start": prefix + "00", "end": prefix + "ff", "group_id": random.choice(group_ids)})
    print(len(call_admin(cluster, "/ranges")["ranges"]), "routes")


if __name__ == "__main__":
    main()
