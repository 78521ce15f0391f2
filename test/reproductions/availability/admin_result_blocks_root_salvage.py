"""The root group's replicas stop at different log indexes, with an admin change between them. Each has another damaged block.

`control salvage` must combine them without loss. CERTKV_OMIT_TRIGGER=1 omits the admin change.
"""
import glob
import os
import subprocess
import time

from cluster import ROOT_GROUP, Cluster, assert_behavior, flip_bit, map_parallel, require_setup, run_scenario

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
TENANT_COUNT = 600


def run_salvage(cluster, label):
    return subprocess.run([cluster.binary, "control", "salvage", "--group", str(ROOT_GROUP), "--credentials", cluster.get_credentials_path("c0"),
                           "--output", label, *map(cluster.get_data_directory, cluster.control_names)], cwd=cluster.directory, capture_output=True, text=True)


def check_root_salvage():
    with Cluster() as cluster:
        statuses = map_parallel(lambda index: cluster.admin.send_request("POST", "/v1/admin/tenants", {"name": f"tenant-{index}", "title": os.urandom(250).hex()}).status,
                                range(TENANT_COUNT))
        require_setup(set(statuses) == {201}, f"creations have statuses={set(statuses)}")
        # After this lossless salvage the log no longer starts at its first entry, as in any older cluster.
        cluster.stop_nodes(*cluster.control_names)
        require_setup(run_salvage(cluster, "first").returncode == 0, "the salvage of intact replicas failed")
        for name in cluster.control_names:
            cluster.run_command("control", "install-salvage", "--credentials", cluster.get_credentials_path(name), "--data-dir", cluster.get_data_directory(name), "first")
        cluster.start_nodes(*cluster.control_names)
        cluster.require_healthy()
        time.sleep(12)
        leader = cluster.get_leaders()[ROOT_GROUP]
        follower = next(name for name in cluster.control_names if name != leader)
        cluster.stop_nodes(follower)
        if not IS_TRIGGER_OMITTED:
            status = cluster.admin.send_request("PATCH", "/v1/admin/tenants/default", {"requests_per_second": 500}).status
            require_setup(status == 200, f"the admin change has status={status}")
        time.sleep(0.3)
        cluster.stop_nodes(*[name for name in cluster.control_names if name != follower])
        for index, name in enumerate(cluster.control_names):
            path = max(glob.glob(f"{cluster.get_data_directory(name)}/replicas/state/{ROOT_GROUP}-*/*.sst"), key=os.path.getsize)
            flip_bit(path, os.path.getsize(path) * (index + 1) // 4)
        result = run_salvage(cluster, "second")
        output = (result.stdout + result.stderr).replace(cluster.directory + "/", "")
        assert_behavior(result.returncode == 0, f"salvage has returncode={result.returncode}: {output}")
        return output


run_scenario(check_root_salvage)
