"""An admin token is revoked with an acknowledgment. All nodes crash, and two of three control nodes restart on their own intact disks.

The revoked token must get 401 or 503. With --lagging, c0 is down during the revocation, and the crash is 6 s later.
CERTKV_OMIT_TRIGGER=1 restarts all three control nodes.
"""
import os
import sys
import time

from cluster import Client, Cluster, assert_behavior, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
IS_LAGGING = "--lagging" in sys.argv
REVOCATION_BOUND_SECONDS = 6
ROUND_COUNT = 3


def run_round():
    with Cluster() as cluster:
        response = cluster.admin.send_request("POST", "/v1/admin/tokens", {})
        require_setup(response.status == 201, f"the token's creation has status={response.status}")
        created = response.parse_json()
        revoked = Client(cluster.port, created["token"])
        cluster.restart_nodes(*cluster.control_names)  # Every store now has the token.
        cluster.require_healthy()
        if IS_LAGGING:
            cluster.stop_nodes("c0")
        path = f"/v1/admin/tokens/{created['id']}"
        require_setup(wait_until(lambda: cluster.admin.send_request("DELETE", path).status in (200, 204), 30), "the revocation was not acknowledged")
        if IS_LAGGING:
            time.sleep(REVOCATION_BOUND_SECONDS)
        cluster.kill_nodes(*filter(cluster.is_running, cluster.names))
        cluster.start_nodes(*(cluster.names if IS_TRIGGER_OMITTED else ["c0", "c1", "s0", "s1", "g0"]))
        time.sleep(REVOCATION_BOUND_SECONDS)
        statuses = [revoked.send_request("GET", "/v1/admin/status").status for _ in range(4)]
        preview_status = revoked.send_request("POST", "/v1/admin/groups/declare-lost", {"nodes": ["c2"]}).status
        description = f"the revoked token got {statuses=} for the status and {preview_status=} for declare-lost"
        assert_behavior(200 not in [*statuses, preview_status], f"{description}; expected 401 or 503")
        return description


run_scenario(lambda: [run_round() for _ in range(ROUND_COUNT)])
