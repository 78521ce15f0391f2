"""Every voter loses the only tables with the heads and references of 100 keys, and no log has their puts.

`lost-keys.jsonl` must list each key that the salvage loses.
"""
import glob
import json
import os
import pathlib
import shutil
import time

from cluster import FIRST_INDEX_GROUP, Cluster, SetupError, make_values, run_scenario
from salvage_steps import MAX_RESTART_COUNT

FLUSH_TABLE_COUNT = 3  # the records before the heads, the heads, and the rest


def salvage_group(cluster, label):
    """Returns the keys that are listed as lost."""
    cluster.run_command("control", "salvage", "--group", FIRST_INDEX_GROUP, "--credentials", cluster.get_credentials_path("c0"),
                        "--output", label, *map(cluster.get_data_directory, cluster.control_names))
    for name in cluster.control_names:
        cluster.run_command("control", "install-salvage", "--accept-loss", "--data-dir", cluster.get_data_directory(name),
                            "--credentials", cluster.get_credentials_path(name), label)
        cluster.start_nodes(name)
    return {json.loads(line)["key"] for line in cluster.read_file(f"{label}/lost-keys.jsonl").splitlines()}


def remove_puts_from_logs(cluster):
    def logs_have_puts():
        return any(b"key-000" in path.read_bytes() for path in pathlib.Path(cluster.directory).glob("data/*/replicas/log/*"))

    for _ in range(MAX_RESTART_COUNT):
        cluster.stop_nodes(*cluster.control_names)
        for path in glob.glob(f"{cluster.directory}/data/*/replicas/log/*.spare"):
            os.remove(path)  # Later entries would overwrite it.
        has_puts = logs_have_puts()
        cluster.start_nodes(*cluster.control_names)
        cluster.client.load_value("later", "value")
        if not has_puts:
            return
    raise SetupError(f"a log has the puts after {MAX_RESTART_COUNT} restarts")


def check_lost_keys(keeps_logs=False):
    with Cluster() as cluster:
        values, names = make_values("key", 100), cluster.control_names
        cluster.client.load_values(values)
        cluster.stop_nodes(*names)
        salvage_group(cluster, "first")  # It loses nothing, and starts a new log.
        cluster.client.load_value("later", "value")
        if not keeps_logs:
            remove_puts_from_logs(cluster)
        table_paths = [path for name in names for path in cluster.find_index_files(name, "*.sst")[:FLUSH_TABLE_COUNT]]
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


if __name__ == "__main__":
    run_scenario(check_lost_keys)
