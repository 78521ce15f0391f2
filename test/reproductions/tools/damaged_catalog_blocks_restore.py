"""K14: one flipped bit in a backup's catalog makes its restore omit every key, although all keys and values are intact.

Case "catalog" damages the catalog, and case "format" the object certkv-repository. CERTKV_OMIT_TRIGGER=1 damages nothing.
"""
import glob
import os
import sys

from cluster import Cluster, are_all_correct, assert_behavior, flip_bit, make_values, require_setup, run_scenario

OBJECT_PATTERN = {"catalog": "data/*/catalog*", "format": "certkv-repository"}[sys.argv[1] if sys.argv[1:] else "catalog"]


def check_scenario():
    with Cluster() as cluster:
        values = make_values("key", 20)
        cluster.client.load_values(values)
        cluster.run_command("backup", "create", "repository")
        (path,) = glob.glob(f"{cluster.directory}/repository/{OBJECT_PATTERN}")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            flip_bit(path, os.path.getsize(path) - 1)
        for key in values:
            require_setup(cluster.client.send_key_request("DELETE", key).status == 204, f"the delete of key={key} failed")
        has_succeeded = cluster.run_command("restore", "repository", check=False)
        read_counts = cluster.client.count_reads(values)
        description = f"restore succeeded={has_succeeded} reads={read_counts}"
        assert_behavior(are_all_correct(read_counts), f"{description}; expected {len(values)} correct reads")
        return description


run_scenario(check_scenario)
