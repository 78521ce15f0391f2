#!/usr/bin/env python3
"""One zeroed sector in a pack's table makes a restore omit every later value of that pack.

docs/backup.md: "From a damaged repository it restores all that is intact, and then fails."
Trigger: 512 bytes of the table read as zeros, which destroys at most 16 entries. Every value and all other entries are intact.
Expected: the restore fails, and omits at most those 16 keys. CERTKV_OMIT_TRIGGER=1 leaves the pack unchanged.
"""
import glob
import os

from cluster import Client, Cluster, assert_behavior, make_values, require_setup, run_scenario

SECTOR_BYTES, TABLE_ENTRY_BYTES, KEY_COUNT = 512, 36, 3000
MAX_DAMAGED_ENTRY_COUNT = SECTOR_BYTES // TABLE_ENTRY_BYTES + 2


def check_restore():
    with Cluster() as cluster:
        values = make_values("key", KEY_COUNT)
        cluster.client.load_values(values)
        repository = f"{cluster.directory}/repository"
        cluster.run_command("backup", "create", repository, "--requests-per-second", 0)
        pack_paths = glob.glob(f"{repository}/packs/*/*-{KEY_COUNT}")
        require_setup(len(pack_paths) == 1, f"pack_paths={pack_paths}; expected one pack with {KEY_COUNT} values")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            os.chmod(pack_paths[0], 0o600)
            with open(pack_paths[0], "r+b") as pack:
                os.pwrite(pack.fileno(), bytes(SECTOR_BYTES), SECTOR_BYTES)
        is_restored = cluster.run_command("restore", repository, "--tenant", "default", "--into", "copy", check=False)
        response = cluster.admin.send_request("POST", "/v1/admin/tenants/copy/tokens", {})
        require_setup(response.status == 201, f"token creation has status={response.status} body={response.body[:200]}")
        read_counts = Client(cluster.port, response.parse_json()["token"]).count_reads(values)
        summary = f"is_restored={is_restored} reads={read_counts}"
        min_correct_count = KEY_COUNT if is_restored else KEY_COUNT - MAX_DAMAGED_ENTRY_COUNT
        assert_behavior(read_counts.get("correct", 0) >= min_correct_count and "wrong" not in read_counts,
                        f"{summary}; expected at least {min_correct_count} correct")
        return summary


run_scenario(check_restore)
