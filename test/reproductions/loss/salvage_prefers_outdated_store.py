"""Voter c0 stops, and c1 and c2 acknowledge more writes and stop cleanly. One bit of the newest block with the applied index is flipped on each.

`control salvage` must lose only the keys in lost-keys.jsonl, since c1 and c2 can read the rest.
CERTKV_OMIT_TRIGGER=1 names the directory of c0 last instead of first.
"""
import json
import os
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, flip_bit, has_wrong_answer, make_values, require_setup, run_scenario, wait_until
from salvage_steps import accept_rollback_and_read, run_salvage_command, truncate_logs

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
FIRST_BLOCK_OFFSET = 20


def run_salvage():
    with Cluster() as cluster:
        cluster.run_command("settings", "--repair-delay", "10m")
        truncate_logs(cluster)
        cluster.client.load_values(make_values("earlier", 1000))
        cluster.stop_nodes("c0")
        later = make_values("later", 1000)
        cluster.client.load_values(later)
        time.sleep(3)  # The follower learns of the last commit.
        cluster.stop_nodes("c1", "c2")
        for name in cluster.control_names:
            flip_bit(cluster.find_applied_index_table(name), FIRST_BLOCK_OFFSET)
        names = ["c1", "c2", "c0"] if IS_TRIGGER_OMITTED else cluster.control_names
        result = run_salvage_command(cluster, FIRST_INDEX_GROUP, "--accept-rollback", *map(cluster.get_data_directory, names))
        print((result.stdout + result.stderr).replace(cluster.directory + "/", ""))
        require_setup(result.returncode == 0, f"salvage has returncode={result.returncode}")
        for name in cluster.control_names:
            cluster.run_command("control", "install-salvage", "--credentials", cluster.get_credentials_path(name),
                                "--data-dir", cluster.get_data_directory(name), "--accept-loss", "salvaged")
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: accept_rollback_and_read(cluster), 90), "the group served no get within 90 s of the salvage")
        lost_keys = {json.loads(line)["key"] for line in cluster.read_file("salvaged/lost-keys.jsonl").splitlines()}
        read_counts = cluster.client.wait_for_reads({key: value for key, value in later.items() if key not in lost_keys}, 60)
        description = f"lost_key_count={len(lost_keys)}; the later keys that lost-keys.jsonl omits have {read_counts=}"
        assert_behavior(not has_wrong_answer(read_counts), description)
        return description


run_scenario(run_salvage)
