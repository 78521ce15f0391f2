"""s0 finds a corrupt copy while its filesystem has no free inode, and crashes. Fails if that copy counts after the restart.

The scenario runs in new network and mount namespaces.
"""
import glob
import os
import pathlib
import subprocess
import sys

from cluster import Cluster, assert_behavior, enable_private_loopback, flip_bit, get_unshare_command, require_setup, run_scenario


def limit_inodes(directory, inode_count):
    subprocess.run(["mount", "-o", f"remount,nr_inodes={inode_count}", directory], check=True)


def check_cluster(cluster, directory):
    value = os.urandom(900_000)  # A smaller one leaves a sparse segment, which is compacted.
    cluster.client.load_value("key", value)
    cluster.run_command("status", "--wait", "30s")
    cluster.restart_nodes("s0")  # This seals the segment.
    cluster.require_healthy()
    (path,) = glob.glob(f"{directory}/*.segment")
    flip_bit(path, pathlib.Path(path).read_bytes().index(value))
    usage = os.statvfs(directory)
    limit_inodes(directory, usage.f_files - usage.f_ffree)
    copies = cluster.admin.send_request("GET", "/v1/admin/locate?tenant=default&key=key").parse_json()["copies"]
    require_setup(len(copies) == 2, f"{copies=}; expected s0 to find its copy corrupt")
    cluster.kill_nodes("s0")
    limit_inodes(directory, usage.f_files)
    cluster.start_nodes("s0")
    cluster.run_command("status", "--wait", "30s")
    is_intact = any(value in segment.read_bytes() for segment in pathlib.Path(directory).glob("*.segment"))
    assert_behavior(is_intact, "status --wait succeeded, but s0 has no intact copy")
    return "s0 has an intact copy"


def check_scenario():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), "--mount", "--propagation", "private", sys.executable, __file__, "--in-namespace"])
    enable_private_loopback()
    with Cluster() as cluster:
        directory = cluster.get_data_directory("s0")
        cluster.stop_nodes("s0")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,nr_inodes=1000", "tmpfs", directory], check=True)
        try:
            cluster.start_nodes("s0")
            cluster.require_healthy()
            return check_cluster(cluster, directory)
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


run_scenario(check_scenario)
