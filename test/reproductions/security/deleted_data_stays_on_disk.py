#!/usr/bin/env python3
"""One tenant is purged, and another deletes 1% of its keys, too few for a compaction. A storage node then restarts.
The erasure period is 30 s.

Fails if a node's file, other than a MANIFEST, still has one of their keys, values or metadata after that period, or if a
remaining key is lost. With CERTKV_OMIT_TRIGGER=1, no period is set, so the data must stay.
"""
import json
import os
import pathlib
import secrets
import time

from cluster import KIB, Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until

PERIOD_SECONDS = 30


def find_files(cluster, markers):
    """Returns the paths of the files that have any of markers."""
    found = []
    for path in pathlib.Path(cluster.directory, "data").rglob("*"):
        try:
            content = path.read_bytes() if path.is_file() and not path.name.startswith("MANIFEST-") else b""
        except FileNotFoundError:
            continue
        if any(marker.encode() in content for marker in markers):
            found.append(path.relative_to(cluster.directory))
    return found


def put_marked_keys(client, markers):
    """Returns the keys. Each key, value and metadata has a random part, which survives compression."""
    keys = []
    for size in (100, 100, 20 * KIB, 2048 * KIB):
        key, value, metadata = (secrets.token_urlsafe(24) for _ in range(3))
        keys.append(f"kept-00150-{key}")
        response = client.put_key(keys[-1], value.ljust(size), {"X-Metadata": json.dumps({"a": metadata})}, ttl=86400)
        require_setup(response.status == 200, f"a put has status={response.status} body={response.body[:200]}")
        markers += [key[8:24], value, metadata[8:24]]
    return keys


def check_scenario():
    with Cluster() as cluster:
        kept, purged, markers = make_values("kept", 400, 4 * KIB), cluster.create_tenant("purged"), []
        cluster.client.load_values(kept)
        deleted_keys = put_marked_keys(cluster.client, markers)
        put_marked_keys(purged, markers)
        cluster.restart_nodes(*cluster.control_names, cluster.storage_names[0])  # A shutdown writes tables and seals the segment.
        cluster.wait_until_healthy(60)
        deleted_keys += put_marked_keys(cluster.client, markers)
        for key in deleted_keys:
            require_setup(cluster.client.send_key_request("DELETE", key).status == 204, "a delete has failed")
        tenant_id = cluster.admin.send_request("DELETE", "/v1/admin/tenants/purged").parse_json()["id"]
        cluster.run_command("tenant", "purge", tenant_id, "--wait")
        cluster.restart_nodes(cluster.storage_names[1])  # It indexes the collected copies again.
        cluster.wait_until_healthy(60)
        suffixes = {path.suffix for path in find_files(cluster, markers)}
        require_setup(suffixes >= {".segment", ".sst", ".log"}, f"before the erasure, only files with suffixes={suffixes} have deleted data")

        if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
            time.sleep(PERIOD_SECONDS)
            assert_behavior(find_files(cluster, markers), "the data has left the disks without an erasure period")
            return "without an erasure period, the data stays"
        cluster.run_command("settings", "--erasure-period", f"{PERIOD_SECONDS}s")
        start = time.monotonic()
        wait_until(lambda: not find_files(cluster, markers), PERIOD_SECONDS)
        elapsed_seconds, remaining = time.monotonic() - start, find_files(cluster, markers)
        assert_behavior(not remaining, f"after {elapsed_seconds:.0f} s, deleted data is in {list(map(str, remaining))}")

        cluster.kill_nodes(*cluster.names)
        cluster.start_nodes(*cluster.names)
        cluster.client.assert_readable(kept, "after an erasure and a crash")
        assert_behavior(all(cluster.client.get_key(key).status == 404 for key in deleted_keys), "a deleted key has returned")
        return f"after {elapsed_seconds:.0f} s, no file has deleted data"


if __name__ == "__main__":
    run_scenario(check_scenario)
