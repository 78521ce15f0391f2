#!/usr/bin/env python3
"""All storage disks are replaced by older copies, which lack the values of the first and the last key of a large tenant.

References do not name these keys, so the search reads the tenant's keys in several pages. Fails unless `certkv missing` lists exactly the two.
"""
import json
import os
import subprocess

from cluster import Cluster, assert_behavior, map_parallel, require_setup, run_scenario, wait_until

KEY_COUNT = 270_000  # above the heads that one page reads
BULK_KEY_COUNT = 5000
LOST_VALUES = {"a": "first", "z": "last"}


def check_scenario():
    with Cluster() as cluster:
        map_parallel(lambda start: cluster.client.load_values({f"key-{index}": str(index % 10) for index in range(start, start + BULK_KEY_COUNT)}),
                     range(0, KEY_COUNT, BULK_KEY_COUNT), thread_count=2)
        cluster.stop_nodes(*cluster.storage_names)
        for name in cluster.storage_names:
            cluster.save_data_directory(name, "older")
        cluster.start_nodes(*cluster.storage_names)
        cluster.client.load_values(LOST_VALUES)
        cluster.stop_nodes(*cluster.storage_names)
        for name in cluster.storage_names:
            cluster.restore_data_directory(name, "older")
        cluster.start_nodes(*cluster.storage_names)
        require_setup(wait_until(lambda: cluster.get_status().get("missing_body_count") == len(LOST_VALUES), 120), "the bodies do not count as missing")

        page = cluster.admin.send_request("GET", "/v1/admin/missing").parse_json()
        assert_behavior(page["is_truncated"] and page.get("cursor"), f"the first page claims to be complete: {page}")
        for cursor in ("%21", "e30", "eyJNaXNzaW5nIjp7Ijk5IjoiWVE9PSJ9fQ"):  # not base64, {}, and one for group 99
            status = cluster.admin.send_request("GET", f"/v1/admin/missing?cursor={cursor}").status
            assert_behavior(status == 400, f"{cursor=} has {status=}")
        environment = {**os.environ, "CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_ADMIN_TOKEN": cluster.admin.token}
        result = subprocess.run([cluster.binary, "missing", "--json"], env=environment, capture_output=True, text=True, timeout=120)
        listed = json.loads(result.stdout)
        keys = [entry["key"] for entry in listed["keys"]]
        assert_behavior(keys == list(LOST_VALUES) and not listed["is_truncated"], f"certkv missing printed {listed}")
        return f"{keys=} of {KEY_COUNT}"


if __name__ == "__main__":
    run_scenario(check_scenario)
