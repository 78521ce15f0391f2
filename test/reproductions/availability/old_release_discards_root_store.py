#!/usr/bin/env python3
"""At feature level 2, control nodes that are started with 77eb4b2 set aside their root stores as damaged.

docs/formats.md: "A control node exits, and keeps its stores, at a log record, entry, record kind, field or enum value that it does not know."
Trigger: an admin change within the last 60 s (a range move: 24 hours), and then one start of the control nodes with 77eb4b2.
Expected: they exit, and the cluster serves again with the current release. CERTKV_OMIT_TRIGGER=1 omits that start.
"""
import glob
import os
import shutil
import time

from cluster import Cluster, are_all_correct, assert_behavior, get_binary, make_values, require_setup, run_scenario, wait_until


def check_downgrade():
    old_binary = os.environ.get("CERTKV_77EB4B2_BINARY", "")
    require_setup(shutil.which(old_binary), f"binary={old_binary!r} is not executable; set CERTKV_77EB4B2_BINARY")
    with Cluster() as cluster:
        values = make_values("key", 100)
        cluster.client.load_values(values)
        cluster.run_command("maintenance", "start", "--domain", "d0")
        cluster.run_command("maintenance", "end", "--domain", "d0")
        time.sleep(1)
        cluster.stop_nodes(*cluster.control_names)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.binary = old_binary
            cluster.start_nodes(*cluster.control_names)
            require_setup(wait_until(lambda: not any(map(cluster.is_running, cluster.control_names)), 20), "a control node of 77eb4b2 runs after 20 s")
            cluster.binary = get_binary()
        cluster.start_nodes(*cluster.control_names)
        is_healthy = cluster.wait_until_healthy(30)
        damaged_paths = [os.path.relpath(path, cluster.directory) for path in glob.glob(f"{cluster.directory}/data/*/replicas/damaged/*")]
        read_counts = cluster.client.count_reads(values)
        summary = f"is_healthy={is_healthy} reads={read_counts} damaged_paths={damaged_paths}"
        assert_behavior(is_healthy and are_all_correct(read_counts) and not damaged_paths, f"{summary}; expected a healthy cluster with all stores")
        return summary


run_scenario(check_downgrade)
