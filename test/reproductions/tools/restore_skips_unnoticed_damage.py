"""`restore --overwrite` exits with 0 while a saved key stays unreadable, because no storage node has noticed its damaged replica yet.

CERTKV_OMIT_TRIGGER=1 deletes the key before the restore.
"""
import glob
import mmap
import os

from cluster import Cluster, are_all_correct, assert_behavior, flip_bit, require_setup, run_scenario, wait_until


def damage_replica(directory, marker):
    """Returns whether a file in directory contained marker."""
    has_marker = False
    for path in glob.glob(f"{directory}/**", recursive=True):
        if os.path.isfile(path) and os.path.getsize(path) > 0:
            with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
                offset = content.find(marker)
            if offset >= 0:
                flip_bit(path, offset)
                has_marker = True
    return has_marker


def check_scenario():
    with Cluster() as cluster:
        client, value = cluster.client, os.urandom(100_000).hex()
        client.load_value("key", value)
        client.load_value("later", os.urandom(200_000))
        cluster.run_command("backup", "create", "repository")
        for name in cluster.storage_names:
            require_setup(wait_until(lambda: damage_replica(cluster.get_data_directory(name), value[5000:5064].encode()), 20), f"node={name} has no replica")
        cluster.clear_gateway_cache()
        if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
            cluster.run_command("delete", "key")
        has_succeeded = cluster.run_command("restore", "repository", "--tenant", "default", "--overwrite", check=False)
        read_counts = client.wait_for_reads({"key": value}, 10)
        description = f"restore succeeded={has_succeeded} reads={read_counts}"
        assert_behavior(not has_succeeded or are_all_correct(read_counts), f"{description}; expected a correct read, or a failed restore")
        return description


run_scenario(check_scenario)
