"""Every voter loses the only table with the heads and references of 100 keys, and no log has their puts.

`lost-keys.jsonl` must list each key that the salvage loses (O41).
"""
import glob
import json
import os
import shutil
import time

from cluster import FIRST_INDEX_GROUP, Cluster, make_values, run_scenario


def salvage_group(cluster, label):
    """Returns the keys that are listed as lost."""
    cluster.run_command("control", "salvage", "--group", FIRST_INDEX_GROUP, "--credentials", cluster.get_credentials_path("c0"),
                        "--output", label, *map(cluster.get_data_directory, cluster.control_names))
    for name in cluster.control_names:
        cluster.run_command("control", "install-salvage", "--accept-loss", "--data-dir", cluster.get_data_directory(name),
                            "--credentials", cluster.get_credentials_path(name), label)
        cluster.start_nodes(name)
    return {json.loads(line)["key"] for line in cluster.read_file(f"{label}/lost-keys.jsonl").splitlines()}


def check_lost_keys():
    with Cluster() as cluster:
        values, names = make_values("key", 100), cluster.control_names
        cluster.client.load_values(values)
        cluster.stop_nodes(*names)
        salvage_group(cluster, "first")  # It loses nothing, and starts a new log.
        cluster.client.load_value("later", "value")
        table_paths = [cluster.find_index_files(name, "*.sst")[0] for name in names]
        time.sleep(2)
        cluster.stop_nodes(*names)
        for path in table_paths:
            os.truncate(path, 0)
        for path in glob.glob(f"{cluster.directory}/data/*/replicas/damaged"):
            shutil.rmtree(path)
        lost_keys = salvage_group(cluster, "second")
        expected = {key: None if key in lost_keys else value for key, value in values.items()}
        cluster.client.assert_readable(expected, f"with {len(lost_keys)} keys listed as lost")
        return f"lost_key_count={len(lost_keys)}"


run_scenario(check_lost_keys)
