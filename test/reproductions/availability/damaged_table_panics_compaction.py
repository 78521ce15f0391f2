#!/usr/bin/env python3
"""One control node's index table has a flipped bit among its references, which a later compaction reads.

Each round overwrites the same keys and restarts the node, which flushes one table, until Pebble compacts them.
Fails if the node panics. CERTKV_OMIT_TRIGGER=1 flips no bit.
"""
import os
import pathlib

from cluster import Cluster, assert_behavior, flip_bit, make_values, require_setup, run_scenario

NODE_NAME, KEY_COUNT, MAX_ROUND_COUNT = "c2", 1000, 100


def damage_reference(cluster, hashes):
    """Returns the table's path, or None if the node has not flushed hashes. A reference follows the head with its hash."""
    for path in map(pathlib.Path, reversed(cluster.find_index_files(NODE_NAME, "*.sst"))):
        content = path.read_bytes()
        if offsets := sorted(content.rfind(digest[8:24]) for digest in hashes if digest[8:24] in content):
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                flip_bit(path, offsets[len(offsets) // 2])
            return path
    return None


def check_scenario():
    with Cluster() as cluster:
        damaged_path = None
        for round_index in range(MAX_ROUND_COUNT):
            values = make_values("key", KEY_COUNT)
            cluster.client.load_values(values)
            page = cluster.client.send_request("GET", "/v1/keys")
            require_setup(page.status == 200, f"the list has status={page.status}")
            cluster.stop_nodes(NODE_NAME)
            if round_index > 0 and not damaged_path:
                damaged_path = damage_reference(cluster, [bytes.fromhex(entry["hash"]) for entry in page.parse_json()["keys"]])
            cluster.start_nodes(NODE_NAME)
            is_healthy = cluster.wait_until_healthy(30)
            assert_behavior("panic: " not in cluster.read_file(f"{NODE_NAME}.stderr"), f"node={NODE_NAME} panicked in round={round_index}")
            if damaged_path and not damaged_path.exists():
                cluster.client.assert_readable(values, "after the compaction")
                return f"the table was replaced in round={round_index} without a panic; {is_healthy=}"
        require_setup(False, f"no compaction in {MAX_ROUND_COUNT} rounds")


if __name__ == "__main__":
    run_scenario(check_scenario)
