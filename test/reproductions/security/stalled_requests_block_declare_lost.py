"""Every survivor has restarted, so the gateway has no tenant directory. Clients without a valid token stall in the bodies of declarations.

The operator's signed `declare-lost` must still be served. CERTKV_OMIT_TRIGGER=1 opens no such request.
"""
import contextlib
import os
import time

from cluster import Client, Cluster, assert_behavior, make_values, run_scenario, start_thread, wait_until

PATH = "/v1/admin/groups/declare-lost"
STALLED_COUNT = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 64


def stall_requests(port):
    """Opens a request as soon as the gateway has ended one."""
    while True:
        with contextlib.suppress(OSError), Client(port, "unknown").open_raw_request("POST", PATH, "Content-Length: 1000", body=b"{") as connection:
            connection.recv(1)
        time.sleep(0.01)


def run_declaration():
    with Cluster() as cluster:
        values = make_values("key", 20)
        cluster.client.load_values(values)
        cluster.kill_nodes("c0", "c1", "c2", "g0")
        cluster.start_nodes("c0", "c1", "g0")
        for _ in range(STALLED_COUNT):
            start_thread(stall_requests, cluster.port)
        time.sleep(5)
        arguments = ("group", "declare-lost", "--dir", cluster.secrets_directory, "--yes", "c2")
        assert_behavior(wait_until(lambda: cluster.run_command(*arguments, check=False), 45), "declare-lost failed for 45 s")
        cluster.client.assert_readable(values, "after declare-lost", 60)
        return "declare-lost succeeded"


run_scenario(run_declaration)
