"""One flipped bit in a size field of a pack's table makes `restore` omit every later value of the pack, although all of their bytes are intact.

CERTKV_OMIT_TRIGGER=1 flips a bit of the same entry's hash instead.
"""
import glob
import os

from cluster import Cluster, assert_behavior, flip_bit, make_values, require_setup, run_scenario

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
KEY_COUNT, HASH_BYTES = 2000, 32


def check_scenario():
    with Cluster() as cluster:
        values = make_values("key", KEY_COUNT)
        cluster.client.load_values(values)
        cluster.run_command("backup", "create", "repository")
        paths = glob.glob(f"{cluster.directory}/repository/packs/*/*-{KEY_COUNT}")
        require_setup(len(paths) == 1, f"paths={paths}; expected one pack with all values")
        flip_bit(paths[0], HASH_BYTES if HAS_TRIGGER else 0)
        cluster.run_command("delete-prefix", "key")
        cluster.run_command("restore", "repository", "--tenant", "default", check=False)
        read_counts = cluster.client.count_reads(values)
        assert_behavior(read_counts.get("correct", 0) >= KEY_COUNT - 1, f"reads={read_counts} after one flipped bit; expected at least {KEY_COUNT - 1} correct")
        return f"reads={read_counts}"


run_scenario(check_scenario)
