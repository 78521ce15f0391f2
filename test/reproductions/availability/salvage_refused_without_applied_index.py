"""One bit of the newest block with an index group's applied index is flipped on every voter. All other blocks and the logs are intact.

`control salvage` must recover the readable keys. CERTKV_OMIT_TRIGGER=1 flips a bit in a block of heads instead.
"""
import json
import os

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, flip_bit, make_values, run_scenario, wait_until
from salvage_steps import accept_rollback_and_read, run_salvage_command, truncate_logs

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
FIRST_BLOCK_OFFSET = 20


def run_salvage():
    with Cluster() as cluster:
        cluster.run_command("settings", "--repair-delay", "10m")
        truncate_logs(cluster)
        values = make_values("key", 3000)
        cluster.client.load_values(values)
        cluster.require_healthy()
        cluster.stop_nodes(*cluster.control_names)
        for name in cluster.control_names:
            paths = cluster.find_index_files(name, "*.sst")
            largest_path = max(paths, key=os.path.getsize)
            if IS_TRIGGER_OMITTED:
                flip_bit(largest_path, os.path.getsize(largest_path) // 4)
            else:
                flip_bit(cluster.find_applied_index_table(name), FIRST_BLOCK_OFFSET)
        result = run_salvage_command(cluster, FIRST_INDEX_GROUP, "--accept-rollback", "--ignore-manifests",
                                     *map(cluster.get_data_directory, cluster.control_names))
        output = (result.stdout + result.stderr).replace(cluster.directory + "/", "")
        assert_behavior(result.returncode == 0, f"salvage recovered 0 of {len(values)} keys, with --accept-rollback and --ignore-manifests: {output}")
        for name in cluster.control_names:
            cluster.run_command("control", "install-salvage", "--credentials", cluster.get_credentials_path(name),
                                "--data-dir", cluster.get_data_directory(name), "--accept-loss", "salvaged")
        cluster.start_nodes(*cluster.control_names)
        wait_until(lambda: accept_rollback_and_read(cluster), 60)
        lost_keys = {json.loads(line)["key"] for line in cluster.read_file("salvaged/lost-keys.jsonl").splitlines()}
        assert_behavior(len(lost_keys) < len(values) // 2, f"salvage lost {len(lost_keys)} of {len(values)} keys")
        cluster.client.assert_readable({key: None if key in lost_keys else value for key, value in values.items()}, "after the salvage", 60)
        return f"lost_key_count={len(lost_keys)}"


run_scenario(run_salvage)
