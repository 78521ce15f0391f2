"""Steps that the scenarios of `control salvage` share."""
import glob
import os
import shutil
import subprocess

from cluster import ROOT_GROUP, SetupError, flip_bit

MAX_RESTART_COUNT = 20


def has_first_log_file(cluster, name):
    return os.path.exists(f"{cluster.get_data_directory(name)}/replicas/log/{1:016x}.log")


def truncate_logs(cluster):
    """Restarts the voters until their logs no longer start at the first entry, as in any older cluster."""
    for _ in range(MAX_RESTART_COUNT):
        cluster.restart_nodes(*cluster.control_names)
        cluster.client.load_value("marker", "value")
        if not any(has_first_log_file(cluster, name) for name in cluster.control_names):
            return cluster.require_healthy()
    raise SetupError(f"a voter has its first log file after {MAX_RESTART_COUNT} restarts")


def damage_largest_tables(cluster, fraction):
    for name in cluster.control_names:
        path = max(glob.glob(f"{cluster.get_data_directory(name)}/replicas/state/{ROOT_GROUP}-*/*.sst"), key=os.path.getsize)
        flip_bit(path, int(os.path.getsize(path) * fraction))


def run_salvage_command(cluster, group_id, *arguments):
    """Returns the completed process. If the command names stores with equal logs, it is repeated with only the first."""
    command = [cluster.binary, "control", "salvage", "--group", str(group_id), "--credentials", cluster.get_credentials_path("c0"),
               "--output", "salvaged", *arguments]
    options = {"cwd": cluster.directory, "capture_output": True, "text": True, "errors": "replace"}
    result = subprocess.run(command, **options)
    tied_paths = result.stderr.partition("pass --exclude for the others:")[2].split()
    return subprocess.run([*command, *(f"--exclude={path}" for path in tied_paths[1:])], **options) if tied_paths else result


def salvage_root_group(cluster, *flags):
    """Returns whether the command succeeded, and its output."""
    shutil.rmtree(f"{cluster.directory}/salvaged", ignore_errors=True)
    result = run_salvage_command(cluster, ROOT_GROUP, *flags, *[f"data/{name}" for name in cluster.control_names])
    return result.returncode == 0, result.stdout + result.stderr


def install_salvage(cluster, *flags):
    for name in cluster.control_names:
        cluster.run_command("control", "install-salvage", "--credentials", cluster.get_credentials_path(name),
                            "--data-dir", cluster.get_data_directory(name), *flags, "salvaged")
    cluster.start_nodes(*cluster.control_names)


def accept_rollback_and_read(cluster):
    if any("accept-rollback" in problem for problem in cluster.get_status().get("problems") or []):
        cluster.run_command("group", "accept-rollback", "--yes", check=False)
    return cluster.client.get_key("absent").status == 404
