"""Daily backups, between which half of the values change, fill the repository's file system. The operator deletes the failed backup and prunes.
Fails if `prune --keep 1` frees nothing, although most of the repository is unneeded. CERTKV_OMIT_TRIGGER=1 enlarges the file system first.
Needs unshare and mount.
"""
import json
import os
import random
import shutil
import subprocess
import sys

from cluster import KIB, MIB, Cluster, assert_behavior, map_parallel, require_setup, run_scenario

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
NAMESPACE_FLAG = "--in-mount-namespace"
KEY_COUNT, VALUE_BYTES, FILE_SYSTEM_MIB = 256, 256 * KIB, 256


def run_backup_command(cluster, *arguments):
    environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token, "TMPDIR": cluster.directory}
    return subprocess.run([cluster.binary, "backup", *arguments], env=environment, capture_output=True, text=True, timeout=120)


def list_backups(cluster, repository):
    return json.loads(run_backup_command(cluster, "list", repository, "--json").stdout)


def fill_repository(cluster, repository):
    indexes, generator = range(KEY_COUNT), random.Random(1)
    for _ in range(20):
        map_parallel(lambda index: cluster.client.load_value(f"key-{index:04d}", os.urandom(VALUE_BYTES)), indexes, 4)
        result = run_backup_command(cluster, "create", repository)
        if result.returncode != 0:
            return require_setup("no space left" in result.stderr, f"backup create failed: {result.stderr}")
        indexes = generator.sample(range(KEY_COUNT), KEY_COUNT // 2)
    require_setup(False, "20 backups did not fill the file system")


def check_prune(cluster, repository):
    fill_repository(cluster, repository)
    backups = list_backups(cluster, repository)
    for backup in backups:
        if backup["unfinished_parts"]:
            cluster.run_command("backup", "delete", repository, backup["id"])
    if not HAS_TRIGGER:
        subprocess.run(["mount", "-o", f"remount,size={2 * FILE_SYSTEM_MIB}m", repository], check=True)
    result = run_backup_command(cluster, "prune", repository, "--keep", "1")
    if result.returncode != 0:  # `backup delete` is the only other command that removes anything.
        for backup in list_backups(cluster, repository)[:-1]:
            cluster.run_command("backup", "delete", repository, backup["id"])
        for _ in range(3):
            result = run_backup_command(cluster, "prune", repository, "--keep", "1")
    used_mib = shutil.disk_usage(repository).used // MIB
    assert_behavior(result.returncode == 0, f"after the deletion of all but 1 of {len(backups)} backups, 4 prunes failed: used_mib={used_mib} of "
                    f"{FILE_SYSTEM_MIB}, needed_mib={KEY_COUNT * VALUE_BYTES // MIB}: {result.stderr[-200:]}")
    cluster.run_command("backup", "verify", repository)
    return f"used_mib={used_mib} after the prune"


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else []), sys.executable, "-B", *sys.argv, NAMESPACE_FLAG])
    with Cluster() as cluster:
        repository = f"{cluster.directory}/repository"
        os.mkdir(repository)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={FILE_SYSTEM_MIB}m", "tmpfs", repository], check=True)
        try:
            return check_prune(cluster, repository)
        finally:
            subprocess.run(["umount", repository], check=True)


run_scenario(check_scenario)
