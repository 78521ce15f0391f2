"""One 512-byte sector in the table of a pack reads as zeros. Only an old backup needs that pack.

Fails if a later backup, which shares nothing with the pack, cannot be verified, or if a prune refuses to delete the old backup.
CERTKV_OMIT_TRIGGER=1 fills the sector with 0xff instead.
"""
import glob
import os

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario

FILL_BYTE = b"\xff" if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else b"\0"
KEY_COUNT, SECTOR_BYTES = 200, 512


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_values(make_values("old", KEY_COUNT))
        cluster.run_command("backup", "create", "repository")
        paths = glob.glob(f"{cluster.directory}/repository/packs/*/*-{KEY_COUNT}")
        require_setup(len(paths) == 1, f"paths={paths}; expected one pack with all values")
        with open(paths[0], "r+b") as file:
            os.pwrite(file.fileno(), FILL_BYTE * SECTOR_BYTES, SECTOR_BYTES)
        cluster.run_command("delete-prefix", "old")
        cluster.client.load_values(make_values("new", KEY_COUNT // 2))
        results = []
        for _ in range(2):
            cluster.run_command("backup", "create", "repository")
            results.append({"verify": cluster.run_command("backup", "verify", "repository", check=False),
                            "prune": cluster.run_command("backup", "prune", "repository", "--keep", 1, check=False)})
        assert_behavior(all(results[-1].values()), f"successes after each of two new, intact backups are {results}")
        return results


run_scenario(check_scenario)
