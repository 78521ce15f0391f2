"""The control nodes crash, and one block of tenant records is damaged on every voter. The map's blocks and the logs are intact.

`control salvage` must lose only those tenants. CERTKV_OMIT_TRIGGER=1 stops the nodes with SIGTERM instead.
"""
import glob
import os

from cluster import ROOT_GROUP, Cluster, assert_behavior, map_parallel, require_setup, run_scenario, wait_until
from salvage_steps import damage_largest_tables, install_salvage, salvage_root_group, truncate_logs

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
TENANT_COUNT = 1500


def run_salvage():
    with Cluster() as cluster:
        truncate_logs(cluster)
        tenants = map_parallel(lambda index: cluster.create_tenant(f"tenant-{index}"), range(TENANT_COUNT), 16)
        cluster.restart_nodes(*cluster.control_names)  # It flushes the tenant records to a table.
        cluster.require_healthy()
        (cluster.stop_nodes if IS_TRIGGER_OMITTED else cluster.kill_nodes)(*cluster.control_names)
        damage_largest_tables(cluster, 0.3)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: all(glob.glob(f"{cluster.get_data_directory(name)}/replicas/damaged/group-{ROOT_GROUP}")
                                             for name in cluster.control_names), 60), "a voter did not set its root store aside in 60 s")
        cluster.stop_nodes(*cluster.control_names)
        has_succeeded, output = salvage_root_group(cluster, "--accept-rollback", "--ignore-manifests")
        assert_behavior(has_succeeded, f"salvage with --accept-rollback and --ignore-manifests failed: {output[output.find('certkv:'):]}")
        install_salvage(cluster, "--accept-loss")

        def count_served_tenants():
            return sum(map_parallel(lambda tenant: tenant.get_key("absent").status == 404, tenants[:100]))

        assert_behavior(wait_until(lambda: count_served_tenants() >= 80, 60), "under 80 of 100 tenants are served 60 s after the salvage")
        return f"served_tenant_count={count_served_tenants()} of 100"


run_scenario(run_salvage)
