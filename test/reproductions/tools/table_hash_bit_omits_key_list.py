#!/usr/bin/env python3
"""One flipped bit in the table of a key list's pack makes a restore omit every key of that list.

docs/backup.md: "From a damaged repository it restores all that is intact, and then fails."
Trigger: a bit of the hash in the pack's only table entry. The key list, the table's own hash and all values are intact.
Expected: every key is restored. CERTKV_OMIT_TRIGGER=1 leaves the pack unchanged.
"""
import glob
import os

from cluster import Client, Cluster, are_all_correct, assert_behavior, flip_bit, make_values, require_setup, run_scenario


def check_restore():
    with Cluster() as cluster:
        values = make_values("key", 1000)
        cluster.client.load_values(values)
        repository = f"{cluster.directory}/repository"
        cluster.run_command("backup", "create", repository, "--requests-per-second", 0)
        pack_paths = glob.glob(f"{repository}/packs/*/*-1")
        require_setup(len(pack_paths) == 1, f"pack_paths={pack_paths}; expected one pack with a key list")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            flip_bit(pack_paths[0], 3)
        is_restored = cluster.run_command("restore", repository, "--tenant", "default", "--into", "copy", check=False)
        response = cluster.admin.send_request("POST", "/v1/admin/tenants/copy/tokens", {})
        require_setup(response.status == 201, f"token creation has status={response.status} body={response.body[:200]}")
        read_counts = Client(cluster.port, response.parse_json()["token"]).count_reads(values)
        summary = f"is_restored={is_restored} reads={read_counts}"
        assert_behavior(are_all_correct(read_counts), f"{summary}; expected {len(values)} correct")
        return summary


run_scenario(check_restore)
