#!/usr/bin/env python3
"""The repository's filesystem is nearly full, and a value of the newest backup is damaged in a sparse pack. The operator runs `prune --keep 1`.

Fails if the prune deletes the older backup, which is the only intact one, although it finds the damage (K10).
CERTKV_OMIT_TRIGGER=1 leaves enough free space. Needs unshare and mount.
"""
import glob
import json
import os
import shutil
import subprocess
import sys

from cluster import KIB, MIB, Cluster, assert_behavior, flip_bit, map_parallel, require_setup, run_scenario

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
NAMESPACE_FLAG = "--in-mount-namespace"
KEY_COUNT, VALUE_BYTES, FREE_MIB = 1024, 256 * KIB, 40


def run_backup_command(cluster, *arguments):
    environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token, "TMPDIR": cluster.directory}
    return subprocess.run([cluster.binary, "backup", *arguments], env=environment, capture_output=True, text=True, timeout=300)


def list_backup_ids(cluster, repository):
    return [backup["id"] for backup in json.loads(run_backup_command(cluster, "list", repository, "--json").stdout)]


def list_packs(repository):
    return set(glob.glob(f"{repository}/packs/*/*"))


def back_up_values(cluster, repository, indexes):
    """Replaces the keys with these indexes, and returns the new values."""
    values = {index: os.urandom(VALUE_BYTES) for index in indexes}
    map_parallel(lambda index: cluster.client.load_value(f"key-{index:04d}", values[index]), values, 4)
    cluster.run_command("backup", "create", repository)
    return values


def damage_last_pack(pack_paths, values):
    """A prune reads the packs in the order of their names."""
    for path in sorted(pack_paths, reverse=True):
        with open(path, "rb") as file:
            content = file.read()
        for value in values:
            if (offset := content.find(value[:32])) >= 0:
                return flip_bit(path, offset)
    require_setup(False, "no pack has one of the values")


def check_prune(cluster, repository):
    back_up_values(cluster, repository, range(8))
    (intact_id,), first_packs = list_backup_ids(cluster, repository), list_packs(repository)
    values = back_up_values(cluster, repository, range(KEY_COUNT))
    second_packs = list_packs(repository) - first_packs
    for index in range(1, KEY_COUNT, 2):  # Each pack of the second backup becomes sparse.
        require_setup(cluster.client.send_key_request("DELETE", f"key-{index:04d}").status == 204, f"the delete of {index=} failed")
    back_up_values(cluster, repository, [])
    damage_last_pack(second_packs, [values[index] for index in range(0, KEY_COUNT, 2)])
    if HAS_TRIGGER:
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(repository).used + FREE_MIB * MIB}", repository], check=True)
    result = run_backup_command(cluster, "prune", repository, "--keep", "1")
    remaining_ids = list_backup_ids(cluster, repository)
    description = f"exit_status={result.returncode} remaining_backup_count={len(remaining_ids)} of 3, stderr={result.stderr[-260:]!r}"
    require_setup(result.returncode != 0, f"the prune did not find the damage: {description}")
    assert_behavior(intact_id in remaining_ids, f"the only intact backup was deleted: {description}")
    return description


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else []), sys.executable, "-B", *sys.argv, NAMESPACE_FLAG])
    with Cluster() as cluster:
        repository = f"{cluster.directory}/repository"
        os.mkdir(repository)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", repository], check=True)
        try:
            return check_prune(cluster, repository)
        finally:
            subprocess.run(["umount", repository], check=True)


run_scenario(check_scenario)
