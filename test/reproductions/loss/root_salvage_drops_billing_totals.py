"""One block of request totals is damaged on every voter of the root group, which is then salvaged.

`control salvage` must keep the totals or report their loss. CERTKV_OMIT_TRIGGER=1 salvages undamaged stores.
"""
import os

from cluster import Cluster, SetupError, assert_behavior, map_parallel, require_setup, run_scenario, wait_until
from salvage_steps import damage_largest_tables, install_salvage, salvage_root_group, truncate_logs

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
TENANT_COUNT = 1500


def count_billed_tenants(cluster):
    """Returns the number of tenants with read_count=1, or None if the request fails."""
    response = cluster.admin.send_request("GET", "/v1/admin/usage")
    if response.status != 200:
        return None
    return sum(tenant["requests"]["read_count"] == 1 for tenant in response.parse_json()["tenants"] if tenant["name"] != "default")


def damage_request_totals(cluster):
    """Damages the first block after the tenant records, and returns the output of its salvage."""
    for name in cluster.control_names:
        cluster.save_data_directory(name, "intact")
    for percentage in range(40, 100, 2):
        for name in cluster.control_names:
            cluster.restore_data_directory(name, "intact")
        damage_largest_tables(cluster, percentage / 100)
        has_succeeded, output = salvage_root_group(cluster)
        if has_succeeded and "can read the tenants" not in output:
            return output
    raise SetupError("found no block after the tenant records")


def run_salvage():
    with Cluster() as cluster:
        truncate_logs(cluster)
        tenants = map_parallel(lambda index: cluster.create_tenant(f"tenant-{index}"), range(TENANT_COUNT), 16)
        map_parallel(lambda tenant: wait_until(lambda: tenant.get_key("absent").status == 404, 30), tenants, 16)
        require_setup(wait_until(lambda: count_billed_tenants(cluster) == TENANT_COUNT, 60), "the usage lacks reads after 60 s")
        cluster.stop_nodes(*cluster.control_names)
        output = salvage_root_group(cluster)[1] if IS_TRIGGER_OMITTED else damage_request_totals(cluster)
        if "loss:" in output:
            return f"salvage reports the loss: {output[output.find('loss:'):]}"
        install_salvage(cluster)
        require_setup(wait_until(lambda: count_billed_tenants(cluster) is not None, 60), "no usage 60 s after the salvage")
        wait_until(lambda: count_billed_tenants(cluster) == TENANT_COUNT, 15)
        billed_count = count_billed_tenants(cluster)
        assert_behavior(billed_count == TENANT_COUNT, f"salvage printed {output.splitlines()[-1]!r} and installed without --accept-loss, "
                                                      f"but only {billed_count} of {TENANT_COUNT} tenants keep their read_count")
        return f"billed_tenant_count={billed_count}"


run_scenario(run_salvage)
