#!/usr/bin/env python3
"""The control clocks step a day forward; the gateway's clock refutes that. The index leader is then killed and restarted.

Fails if a live key with a TTL of one hour stays unreadable for 30 s. With CERTKV_OMIT_TRIGGER=1, the leader keeps running.
"""
import os
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until


def check_scenario():
    with Cluster(has_clock_offsets=True) as cluster:
        client = cluster.client
        require_setup(client.put_key("key", "value", ttl=3600).status == 200, "the put failed")
        cluster.set_clock_offset(86400, *cluster.control_names)
        require_setup(wait_until(lambda: "stepped by" in str(cluster.get_status()), 30), "the status names no step after 30 s")
        require_setup(wait_until(lambda: client.get_key("key").status == 200, 30), "the gateway's clock did not refute the step in 30 s")
        time.sleep(3)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            leader = cluster.get_leaders().get(FIRST_INDEX_GROUP)
            require_setup(leader, "the index group has no leader")
            cluster.kill_nodes(leader)
            require_setup(wait_until(lambda: client.put_key("probe", "value").status == 200, 30), "puts were refused for 30 s")
            cluster.start_nodes(leader)
        wait_until(lambda: client.get_key("key").status == 200, 30)
        get_status = client.get_key("key").status
        put_status = client.put_key("key", "value", expires_at=int(time.time()) + 3600).status
        assert_behavior(get_status == put_status == 200, f"{get_status=}, and an overwrite with expires_at has {put_status=}; expected 200")
        return "the key is readable and writable"


if __name__ == "__main__":
    run_scenario(check_scenario)
