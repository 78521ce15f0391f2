#!/usr/bin/env python3
"""A copy of a value with intact copies in 2 running domains must succeed, also during a drain.

Trigger: s0 is being drained at a low repair rate, and s1 is killed. CERTKV_OMIT_TRIGGER=1 omits the drain.
"""
import collections
import os
import time

from cluster import KIB, Cluster, assert_behavior, make_values, map_parallel, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
DELAY_SECONDS = 20


def check_copies():
    with Cluster() as cluster:
        client, values = cluster.client, make_values("key", 600, 100 * KIB)
        client.load_values(values)
        require_setup(cluster.run_reconciliation() == 200, "the reconciliation failed")
        cluster.run_command("settings", "--repair-rate", "256KiB")  # Gives 60 MB the drain time of a large disk.
        if not IS_TRIGGER_OMITTED:
            cluster.issue_credentials("s3", "d0")
            cluster.start_nodes("s3")
            require_setup(wait_until(lambda: cluster.run_command("node", "drain", "s0", check=False), 30), "the drain was refused for 30 s")
            require_setup(wait_until(lambda: cluster.count_bodies().get("s3"), 60), "s3 has no body after 60 s")
        cluster.kill_nodes("s1")
        time.sleep(DELAY_SECONDS)
        cluster.clear_gateway_cache()
        client.assert_readable(values, "after the kill")
        client.assert_writable("after the kill")
        responses = dict(zip(values, map_parallel(lambda key: client.send_key_request("POST", f"copy-{key}", from_key=key), values)))
        statuses = dict(collections.Counter(response.status for response in responses.values()))
        failed_key = next((key for key, response in responses.items() if response.status != 200), None)
        if failed_key:
            copies = cluster.admin.send_request("GET", f"/v1/admin/locate?tenant=default&key={failed_key}").parse_json().get("copies")
            assert_behavior(False, f"{DELAY_SECONDS} s after the kill, copies have statuses={statuses}; key={failed_key} has copies={copies}: {responses[failed_key].body.decode()}")
        return f"copies have statuses={statuses}"


run_scenario(check_copies)
