#!/usr/bin/env python3
"""All clocks step 2 s forward, as after a correction by NTP. All control nodes are then down for 40 s.

Fails if a key that expires afterwards makes gets and lists fail, or the status names a clock. With CERTKV_OMIT_TRIGGER=1, no clock steps.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS = 0 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 2


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        client.load_value("permanent", "value")
        cluster.set_clock_offset(STEP_SECONDS, *cluster.names)
        time.sleep(7)
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(40)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 60), "puts were refused for 60 s")
        time.sleep(35)  # Downtime counts after at most 30 s.
        require_setup(client.put_key("key", "value", expires_at=int(time.time()) + STEP_SECONDS + 5).status == 200, "the put with expires_at failed")
        time.sleep(8)
        get_status, list_status = client.get_key("key").status, client.send_request("GET", "/v1/keys").status
        problems = [problem[:70] for problem in cluster.get_status().get("problems") or [] if "clock" in problem]
        summary = f"3 s after the expiry: {get_status=} {list_status=} {problems=}"
        assert_behavior((get_status, list_status) == (404, 200) and not problems, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
