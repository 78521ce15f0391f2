"""A backup is interrupted, one tenant is deleted and another created, and the backup is resumed.

Fails if the deleted tenant is omitted and not named. CERTKV_OMIT_TRIGGER=1 creates no tenant.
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
        cluster.create_tenant("shop").load_values(make_values("shop", 10))
        backup_id = interrupt_backup(cluster)
        cluster.run_command("tenant", "delete", "shop")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.create_tenant("newer")
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token}
        result = subprocess.run([cluster.binary, "backup", "resume", "repository", backup_id], env=environment, cwd=cluster.directory, capture_output=True, text=True)
        output = result.stdout + result.stderr
        require_setup(result.returncode == 0, f"the resume failed: {output}")
        assert_behavior("shop" in output, f"output={output!r}; expected the name of the omitted tenant")
        return f"output={output!r}"


run_scenario(check_scenario)
