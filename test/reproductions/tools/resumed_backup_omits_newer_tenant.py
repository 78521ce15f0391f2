"""A backup is interrupted, a tenant is created, and the backup is resumed. Fails if that tenant cannot be restored from it.

CERTKV_OMIT_TRIGGER=1 creates the tenant before the backup.
"""
import glob
import os
import subprocess

from cluster import Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until


def interrupt_backup(cluster):
    """Returns the backup's id."""
    environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token}
    with subprocess.Popen([cluster.binary, "backup", "create", "repository", "--requests-per-second", "1"], env=environment, cwd=cluster.directory) as process:
        has_catalog = wait_until(lambda: glob.glob(f"{cluster.directory}/repository/data/*/second-catalog"), 30)
        process.terminate()
    require_setup(has_catalog and process.returncode != 0, "the backup was not interrupted after its catalog")
    return os.listdir(f"{cluster.directory}/repository/backups")[0]


def check_scenario():
    with Cluster() as cluster:
        cluster.client.load_values(make_values("key", 100))
        backup_id = interrupt_backup(cluster) if os.environ.get("CERTKV_OMIT_TRIGGER") != "1" else None
        newer, values = cluster.create_tenant("newer"), make_values("newer", 10)
        newer.load_values(values)
        cluster.run_command("backup", "resume", "repository", backup_id or interrupt_backup(cluster))
        for key in values:
            require_setup(newer.send_key_request("DELETE", key).status == 204, f"the delete of key={key} failed")
        assert_behavior(cluster.run_command("restore", "repository", "--tenant", "newer", check=False), "the backup lacks the newer tenant")
        newer.assert_readable(values, "after the restore")
        return "the newer tenant was restored"


run_scenario(check_scenario)
