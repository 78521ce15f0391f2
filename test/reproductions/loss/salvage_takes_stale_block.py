"""One replica's newest index table gets 16 KiB of an older table, and the other replicas lose the same block. The group is salvaged.

Fails if a get then returns a replaced value, or if the salvage refuses. CERTKV_OMIT_TRIGGER=1 writes the table's own content instead.
"""
import os

from cluster import FIRST_INDEX_GROUP, KIB, Cluster, SetupError, assert_behavior, flip_bit, make_values, run_scenario

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
KEY_COUNT, READ_KEY, PAGE_BYTES = 40, "key-00020", 4 * KIB
MAX_ROUND_COUNT = 80


def salvage_group(cluster):
    has_succeeded = cluster.run_command("control", "salvage", "--group", FIRST_INDEX_GROUP, "--credentials", cluster.get_credentials_path("c0"),
                                        "--output", "salvaged", *map(cluster.get_data_directory, cluster.control_names), check=False)
    assert_behavior(has_succeeded, "the salvage refused")
    for name in cluster.control_names:
        cluster.run_command("control", "install-salvage", "--accept-loss", "--data-dir", cluster.get_data_directory(name),
                            "--credentials", cluster.get_credentials_path(name), "salvaged")
    cluster.start_nodes(*cluster.control_names)


def overwrite_table_range():
    with Cluster() as cluster:
        tables_by_offset, values = {}, make_values("key", KEY_COUNT)
        for round_index in range(MAX_ROUND_COUNT):
            values[READ_KEY], metadata = f"value-{round_index:03d}", make_values("key", KEY_COUNT, 800)
            cluster.client.load_pairs([{"key": key, "value": values[key], "metadata": metadata[key]} for key in values])
            cluster.require_applied(cluster.control_names)
            cluster.stop_nodes(*cluster.control_names)
            marker = metadata[READ_KEY].encode()
            stale_path, *other_paths = [cluster.find_index_table(name, marker) for name in cluster.control_names]
            content = stale_path.read_bytes()
            offset, other_offsets = content.find(marker), {path: path.read_bytes().find(marker) for path in other_paths}
            if offset in tables_by_offset and min(offset, *other_offsets.values()) > 0:
                replaced_range = slice((offset // PAGE_BYTES - 1) * PAGE_BYTES, (offset // PAGE_BYTES + 3) * PAGE_BYTES)
                with stale_path.open("r+b") as file:
                    file.seek(replaced_range.start)
                    file.write((content if IS_TRIGGER_OMITTED else tables_by_offset[offset])[replaced_range])
                for path, other_offset in other_offsets.items():
                    flip_bit(path, other_offset)
                salvage_group(cluster)
                expected = None if READ_KEY in cluster.read_file("salvaged/lost-keys.jsonl") else values[READ_KEY]
                cluster.client.assert_readable({READ_KEY: expected}, f"round={round_index}")
                return f"round={round_index} is_listed_as_lost={expected is None}"
            tables_by_offset[offset] = content
            cluster.start_nodes(*cluster.control_names)
        raise SetupError(f"no two tables had the same layout in {MAX_ROUND_COUNT} rounds")


run_scenario(overwrite_table_range)
