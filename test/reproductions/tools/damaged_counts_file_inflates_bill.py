"""One bit flips in the runtime directory's file of a cleanly stopped gateway, whose counts have all been reported.

Fails if the tenant's total then exceeds its requests. CERTKV_OMIT_TRIGGER=1 flips no bit.
"""
import glob
import os
import tempfile

from cluster import Cluster, assert_behavior, flip_bit, require_setup, run_scenario, wait_until

READ_COUNT_OFFSET = 256 + 128 + 8  # in the slot of the first tenant


def get_counts(cluster):
    return cluster.admin.send_request("GET", "/v1/admin/usage").parse_json()["tenants"][0]["requests"]


def check_scenario():
    with tempfile.TemporaryDirectory() as os.environ["RUNTIME_DIRECTORY"], Cluster() as cluster:
        require_setup(cluster.client.get_key("key").status == 404, "the get failed")
        cluster.stop_nodes("g0")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            flip_bit(glob.glob(os.environ["RUNTIME_DIRECTORY"] + "/*")[0], READ_COUNT_OFFSET + 4)
        cluster.start_nodes("g0")
        cluster.require_healthy()
        cluster.client.load_value("key", "value")
        require_setup(wait_until(lambda: get_counts(cluster)["write_count"] > 0, 60), "the put was not counted in 60 s")
        read_count = get_counts(cluster)["read_count"]
        assert_behavior(read_count <= 1, f"{read_count=} after 1 get")
        return f"{read_count=}"


run_scenario(check_scenario)
