"""The three voters of an index group are replaced and removed. The new voters are then killed, and the first 4 KiB of each log are damaged.

`control salvage --accept-rollback` must recover the keys of their intact stores. CERTKV_OMIT_TRIGGER=1 replaces no voter.
"""
import glob
import os
import subprocess
import time

import cluster as harness
from cluster import FIRST_INDEX_GROUP, ROOT_GROUP, Cluster, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
ADDED_NAMES = ["c6", "c7", "c8"]
harness.PORT_OFFSETS["s"] = 12


class ThreeDomainCluster(Cluster):
    """Puts control node i into domain i % 3, so that the root group and the index group get different nodes."""

    def run_command(self, *arguments, check=True):
        if arguments[0] == "init":
            specifications = [f"{name},d{int(name[1:]) % 3},{self.get_address(name)}" for name in self.control_names]
            arguments = (*arguments[:-len(specifications)], *specifications)
        return super().run_command(*arguments, check=check)

    def get_voters(self, group_id):
        return next((sorted(group["voters"]) for group in self.get_status().get("groups", []) if group["id"] == group_id), [])


def replace_voters(cluster):
    previous_names = cluster.get_voters(FIRST_INDEX_GROUP)
    for name in ADDED_NAMES:
        cluster.issue_credentials(name, f"d{int(name[1:]) % 3}")
    cluster.start_nodes(*ADDED_NAMES)
    require_setup(wait_until(lambda: set(ADDED_NAMES) <= {node["name"] for node in cluster.get_status().get("nodes", [])}, 30), "a new node did not register")
    harness.map_parallel(lambda name: cluster.run_command("node", "drain", name, "--wait"), previous_names)
    cluster.stop_nodes(*previous_names)
    for name in previous_names:
        require_setup(wait_until(lambda: cluster.run_command("node", "remove", name, check=False), 30), f"node={name} was not removed")
    cluster.require_healthy()


def run_offline_command(cluster, *arguments):
    result = subprocess.run([cluster.binary, "control", *arguments], cwd=cluster.directory, capture_output=True, text=True)
    print(f"{arguments[0]} returncode={result.returncode}: {result.stdout} {result.stderr}".replace(cluster.directory, ""))
    return result.returncode == 0


def run_salvage():
    with ThreeDomainCluster(control_count=6) as cluster:
        values = make_values("key", 100)
        cluster.client.load_values(values)
        cluster.restart_nodes(*cluster.get_voters(FIRST_INDEX_GROUP))  # The stores then have every key.
        cluster.require_healthy()
        if not IS_TRIGGER_OMITTED:
            replace_voters(cluster)
        voters = cluster.get_voters(FIRST_INDEX_GROUP)
        require_setup(not set(voters) & set(cluster.get_voters(ROOT_GROUP)), f"voters={voters} also vote in the root group")
        time.sleep(5)
        cluster.kill_nodes(*voters)
        for name in voters:
            for path in glob.glob(f"{cluster.get_data_directory(name)}/replicas/log/*.log"):
                with open(path, "r+b") as file:
                    file.write(os.urandom(4096))
        run_offline_command(cluster, "salvage", "--group", str(FIRST_INDEX_GROUP), "--credentials", cluster.get_credentials_path(voters[0]),
                            "--accept-rollback", "--output", "salvaged", *map(cluster.get_data_directory, voters))
        installed = [name for name in voters if run_offline_command(cluster, "install-salvage", "--credentials", cluster.get_credentials_path(name),
                                                                    "--data-dir", cluster.get_data_directory(name), "--accept-loss", "salvaged")]
        cluster.start_nodes(*voters)
        time.sleep(12)
        if "accept-rollback" in str(cluster.get_status().get("health")):
            cluster.run_command("group", "accept-rollback", "--yes")
        print(cluster.get_status().get("health"))
        cluster.client.assert_readable(values, f"voters={voters} installed_on={installed}", 30)
        return f"voters={voters} installed_on={installed}: every key is readable"


run_scenario(run_salvage)
