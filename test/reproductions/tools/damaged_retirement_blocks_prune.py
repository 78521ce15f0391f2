"""A truncated retirement must not make a prune fail while the kept backup is intact. CERTKV_OMIT_TRIGGER=1 omits the truncation."""
import glob
import os

from cluster import Cluster, assert_behavior, flip_bit, require_setup, run_scenario


def check_scenario():
    with Cluster() as cluster:
        repository, value = f"{cluster.directory}/repository", os.urandom(300)
        cluster.client.load_value("key", value)
        cluster.run_command("backup", "create", repository)
        for path in glob.glob(f"{repository}/packs/*/*"):
            with open(path, "rb") as file:
                if (offset := file.read().find(value)) >= 0:
                    flip_bit(path, offset)
        cluster.run_command("backup", "verify", repository, check=False)  # It retires the damaged pack.
        (retirement_path,) = glob.glob(f"{repository}/retirements/*")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            os.truncate(retirement_path, os.path.getsize(retirement_path) - 1)
        cluster.run_command("backup", "create", repository)
        cluster.run_command("backup", "verify", repository, check=False)  # It may read the damaged copy, and retire it again.
        cluster.run_command("backup", "verify", repository)
        arguments = ("backup", "prune", repository, "--keep", 1)
        has_succeeded = cluster.run_command(*arguments, check=False)
        if not has_succeeded:
            os.remove(retirement_path)
            require_setup(cluster.run_command(*arguments, check=False), "the prune also fails without the retirement")
        assert_behavior(has_succeeded, "the prune failed until the damaged retirement was deleted by hand")
        assert_behavior(not os.path.exists(retirement_path), "the prune left the retirement")
        assert_behavior(cluster.run_command("backup", "verify", repository, check=False), "the backup is damaged after the prune")
        return "the prune succeeded"


run_scenario(check_scenario)
