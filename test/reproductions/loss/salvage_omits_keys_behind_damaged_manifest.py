"""Two voters lose the table with 100 keys. The third has that table intact, and a flipped bit in its MANIFEST.

Fails if `lost-keys.jsonl` omits keys that the salvage loses. CERTKV_OMIT_TRIGGER=1 leaves the MANIFEST intact.
"""
import glob
import os
import shutil

from cluster import Cluster, flip_bit, make_values, run_scenario
from salvage_cannot_name_keys import remove_puts_from_logs, salvage_group


def check_scenario():
    with Cluster() as cluster:
        values = make_values("key", 100)
        cluster.client.load_values(values)
        cluster.stop_nodes(*cluster.control_names)
        salvage_group(cluster, "first")  # It loses nothing, and puts all keys into one table.
        cluster.client.load_value("later", "value")
        remove_puts_from_logs(cluster)
        cluster.stop_nodes(*cluster.control_names)
        for path in glob.glob(f"{cluster.directory}/data/*/replicas/damaged"):
            shutil.rmtree(path)
        for name in ("c1", "c2"):
            os.truncate(max(cluster.find_index_files(name, "*.sst"), key=os.path.getsize), 0)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            for path in cluster.find_index_files("c0", "MANIFEST*"):
                flip_bit(path, 20)
        lost_keys = salvage_group(cluster, "second")
        expected = {key: None if key in lost_keys else value for key, value in values.items()}
        cluster.client.assert_readable(expected, f"with {len(lost_keys)} keys listed as lost")
        return f"lost_key_count={len(lost_keys)}"


run_scenario(check_scenario)
