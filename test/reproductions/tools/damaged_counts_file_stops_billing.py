"""A gateway is killed with an unacknowledged report, and one bit of that report flips in its runtime directory.

Fails if the gateway's later requests are not counted, even after another restart. CERTKV_OMIT_TRIGGER=1 flips no bit.
"""
import glob
import os
import signal
import tempfile

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

PENDING_SEQUENCE_OFFSET, FIRST_ROW_OFFSET, GET_COUNT = 104, 256 + 128 * 65536, 100


def get_read_count(cluster):
    response = cluster.admin.send_request("GET", "/v1/admin/usage")
    return response.parse_json()["tenants"][0]["requests"]["read_count"] if response.status == 200 else -1


def serve_gets(cluster):
    for _ in range(GET_COUNT):
        require_setup(wait_until(lambda: cluster.client.get_key("key").status == 404, 30), "a get failed for 30 s")


def check_scenario():
    with tempfile.TemporaryDirectory() as os.environ["RUNTIME_DIRECTORY"], Cluster() as cluster:
        (path,) = glob.glob(os.environ["RUNTIME_DIRECTORY"] + "/*")
        with open(path, "r+b") as file:
            def has_pending_report():
                cluster.client.get_key("key")
                for name in cluster.control_names:
                    cluster.signal_node(name, signal.SIGSTOP)
                if wait_until(lambda: any(os.pread(file.fileno(), 8, PENDING_SEQUENCE_OFFSET)), 10):
                    return True
                for name in cluster.control_names:
                    cluster.signal_node(name, signal.SIGCONT)
                return False

            require_setup(wait_until(has_pending_report, 60), "the gateway saved no report in 60 s")
            cluster.kill_nodes("g0")
            if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
                offset = FIRST_ROW_OFFSET
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x40]), offset)
        for name in cluster.control_names:
            cluster.signal_node(name, signal.SIGCONT)
        cluster.start_nodes("g0")
        serve_gets(cluster)
        cluster.restart_nodes("g0")
        serve_gets(cluster)
        is_counted = wait_until(lambda: get_read_count(cluster) >= 2 * GET_COUNT, 30)
        assert_behavior(is_counted, f"read_count={get_read_count(cluster)}; expected at least {2 * GET_COUNT}; is_healthy={cluster.is_healthy()}")
        return f"read_count={get_read_count(cluster)}"


run_scenario(check_scenario)
