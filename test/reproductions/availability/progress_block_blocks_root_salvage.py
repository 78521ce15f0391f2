"""The control nodes crash, and one block of the placement groups' progress is damaged on every voter. The map and the logs are intact.

`control salvage` must succeed, because reconciliation restores the progress. CERTKV_OMIT_TRIGGER=1 stops the nodes with SIGTERM instead.
"""
import os
import re

from cluster import Cluster, SetupError, assert_behavior, make_values, run_scenario
from salvage_steps import damage_largest_tables, install_salvage, salvage_root_group, truncate_logs

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
DOUBLING_COUNT = 7


def restore_and_damage(cluster, label, fraction):
    for name in cluster.control_names:
        cluster.restore_data_directory(name, label)
    damage_largest_tables(cluster, fraction)


def find_progress_block(cluster):
    """Returns an offset at which damage of the cleanly stopped stores makes a gap, but loses nothing."""
    for percentage in range(95, 30, -3):
        restore_and_damage(cluster, "stopped", percentage / 100)
        has_succeeded, output = salvage_root_group(cluster)
        if has_succeeded and "loss:" not in output and len(re.findall(r"\b1 unreadable", output)) == len(cluster.control_names):
            return percentage / 100
    raise SetupError(f"found no block of progress records; last output={output}")


def run_salvage():
    with Cluster() as cluster:
        values, names = make_values("key", 50), cluster.control_names
        cluster.client.load_values(values)
        truncate_logs(cluster)
        for _ in range(DOUBLING_COUNT):
            cluster.admin.send_request("POST", "/v1/admin/placement-groups/double")
        cluster.require_healthy()
        cluster.stop_nodes(*names)
        for name in names:
            cluster.save_data_directory(name, "stopped")
        cluster.start_nodes(*names)
        cluster.require_healthy()
        (cluster.stop_nodes if IS_TRIGGER_OMITTED else cluster.kill_nodes)(*names)
        for name in names:
            cluster.save_data_directory(name, "crashed")
        restore_and_damage(cluster, "crashed", find_progress_block(cluster))
        has_succeeded, output = salvage_root_group(cluster, "--accept-rollback", "--ignore-manifests")
        assert_behavior(has_succeeded, f"salvage with --accept-rollback and --ignore-manifests failed: {output[output.find('certkv:'):]}")
        install_salvage(cluster, "--accept-loss")
        cluster.client.assert_readable(values, "after the salvage")
        cluster.client.assert_writable("after the salvage")
        assert_behavior(cluster.run_reconciliation() == 200, "the reconciliation after the salvage failed")
        return output


run_scenario(run_salvage)
