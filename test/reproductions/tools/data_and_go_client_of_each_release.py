#!/usr/bin/env python3
"""A cluster of each earlier release is filled, backed up by that release if it can, killed, and started with this one.

Fails if a key differs afterwards or in the restored backup, if the repository takes no further backup, or if a program with that
release's Go clients fails. It uses CERTKV_33F4980_BINARY, CERTKV_77EB4B2_BINARY, CERTKV_33871786_BINARY and CERTKV_CHECKOUT.
"""
import os
import shutil
import subprocess

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, KIB, MIB, Client, Cluster, assert_behavior, get_binary, make_values, map_parallel, require_setup, run_scenario, wait_until

COMMITS = ["33f4980", "77eb4b2", "33871786"]
COMMIT_WITHOUT_BACKUPS = "33f4980"
FAR_EXPIRY = 221845392000


def list_entries(client):
    response = client.send_request("GET", "/v1/keys")
    assert_behavior(response.status == 200 and not response.parse_json()["cursor"], f"list has status={response.status} body={response.body[:200]}")
    return response.parse_json()["keys"]


def omit_versions(entries):
    return [entry | {"version": None} for entry in entries]


def fill_tenant(cluster):
    """Returns the expected values, with None for a deleted key."""
    values = make_values("small", 300) | make_values("medium", 5, 70 * KIB) | make_values("large", 2, 2 * MIB) | {"empty": ""}
    described = make_values("described", 20)
    cluster.client.load_values(values)
    cluster.client.load_values(described, metadata={"language": "en"}, expiration=FAR_EXPIRY)
    cluster.run_command("range", "move", "--tenant", "default", "--start", "medium", "--group", 2)
    cluster.run_command("range", "move", "--tenant", "default", "--end", "medium", "--group", 3)
    require_setup(cluster.client.send_key_request("DELETE", "small-00000").status == 204, "the delete failed")
    return values | described | {"small-00000": None}


def is_migrated(cluster):
    status = cluster.get_status()
    return status.get("feature_level", 0) >= 3 and not any(group.get("unmigrated_key_count") for group in status["groups"])


def check_backup(cluster, commit, values, entries):
    for arguments in ("backup verify repository", "restore repository --tenant default --into restored", "backup create repository",
                      "backup prune repository --keep 1", "backup verify repository"):
        assert_behavior(cluster.run_command(*arguments.split(), check=False), f"{commit=}: {arguments=} failed")
    token = cluster.admin.send_request("POST", "/v1/admin/tenants/restored/tokens", {}).parse_json()["token"]
    restored = Client(cluster.port, token, "restored")
    restored.assert_readable(values, f"in the restored backup of {commit}")
    assert_behavior(omit_versions(list_entries(restored)) == omit_versions(entries), f"the restored backup of {commit} lists other entries")


def check_go_client(cluster, commit):
    checkout, source = os.environ["CERTKV_CHECKOUT"], f"{cluster.directory}/source"
    os.makedirs(f"{source}/program")
    subprocess.run(["tar", "-xC", source], input=subprocess.check_output(["git", "-C", checkout, "archive", commit]), check=True)
    shutil.copy(f"{checkout}/test/reproductions/testdata/released_client.go", f"{source}/program")
    subprocess.run(["go", "build", "-trimpath", "-o", "../program", "./program"], cwd=source, check=True)
    environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token}
    result = subprocess.run([f"{cluster.directory}/program"], env=environment, capture_output=True, text=True, timeout=150)
    assert_behavior(result.returncode == 0, f"the Go client of {commit} failed: {result.stderr[:1500]}")


def check_release(commit):
    cluster = Cluster(index_group_count=2, port=BASE_PORT + COMMITS.index(commit) * CLUSTER_PORT_COUNT)
    cluster.binary = os.environ.get(f"CERTKV_{commit.upper()}_BINARY")
    require_setup(cluster.binary, f"set CERTKV_{commit.upper()}_BINARY to a build of {commit}")
    with cluster:
        values = fill_tenant(cluster)
        entries = list_entries(cluster.client)
        if commit != COMMIT_WITHOUT_BACKUPS:
            cluster.run_command("backup", "create", "repository")
        cluster.kill_nodes(*cluster.names)
        cluster.binary = get_binary()
        cluster.start_nodes(*cluster.names)
        cluster.client.assert_readable(values, f"at the start on the data of {commit}", 90)
        assert_behavior(wait_until(lambda: is_migrated(cluster), 90), f"the data of {commit} is not migrated after 90 s")
        cluster.run_command("settings", "--pause-collection=false")  # The upgrade from 33f4980 pauses it.
        assert_behavior(cluster.wait_until_healthy(90), f"{commit=}: health={cluster.get_status().get('health')}")
        cluster.run_command("reconcile")
        cluster.clear_gateway_cache()
        cluster.client.assert_readable(values, f"after the migration and collection of the data of {commit}")
        assert_behavior(list_entries(cluster.client) == entries, f"the data of {commit} lists other entries")
        if commit != COMMIT_WITHOUT_BACKUPS:
            check_backup(cluster, commit, values, entries)
        check_go_client(cluster, commit)


def check_scenario():
    map_parallel(check_release, COMMITS)
    return f"the clusters, backups and Go clients of {COMMITS} work"


run_scenario(check_scenario)
