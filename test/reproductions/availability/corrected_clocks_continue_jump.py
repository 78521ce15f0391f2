#!/usr/bin/env python3
"""The control clocks step 40 s back. The operator stops the control nodes for 5 s, corrects their clocks and starts them.

Fails if, 100 s later and with every clock right, a live key gets 503 or the status names a clock.
With CERTKV_OMIT_TRIGGER=1, the clocks are corrected before the stop.
"""
import os
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario, wait_until

STEP_SECONDS, OUTAGE_SECONDS = -40, 5


def list_clock_problems(cluster):
    return [problem[:90] for problem in cluster.get_status().get("problems") or [] if "clock" in problem]


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        client.load_value("permanent", "value")
        cluster.set_clock_offset(STEP_SECONDS, *cluster.control_names)
        require_setup(wait_until(lambda: "stepped by" in str(cluster.get_status()), 30), "the status names no step after 30 s")
        time.sleep(3)
        if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
            cluster.set_clock_offset(0, *cluster.control_names)
            require_setup(wait_until(lambda: not list_clock_problems(cluster), 30), "the status names a clock 30 s after the correction")
            time.sleep(3)
        cluster.stop_nodes(*cluster.control_names)
        cluster.set_clock_offset(0, *cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_nodes(*cluster.control_names)
        require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 60), "puts were refused for 60 s")
        time.sleep(40)  # The correction counts 30 s after the gateway has reported its clock.
        wait_until(lambda: not list_clock_problems(cluster), 60)
        new_status = client.put_key("key", "value", expires_at=int(time.time()) + 30).status
        get_status, list_status = client.get_key("key").status, client.send_request("GET", "/v1/keys").status
        overwrite_status = client.put_key("permanent", "value", expires_at=int(time.time()) + 30).status
        problems = list_clock_problems(cluster)
        summary = f"with expires_at in 30 s: {new_status=} {get_status=} {list_status=} {overwrite_status=} {problems=}"
        assert_behavior(new_status == get_status == list_status == overwrite_status == 200 and not problems, summary)
        return summary


if __name__ == "__main__":
    run_scenario(check_scenario)
