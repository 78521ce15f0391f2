"""A tenant with keys in two index groups is at its quota. One group's leader pauses for 0.6 s. Meanwhile a put arrives, a delete in the other
group frees the whole quota, and after its acknowledgment a second put arrives. Fails if that put gets 403. CERTKV_OMIT_TRIGGER=1 omits the first put.
"""
import os
import signal
import threading
import time

from cluster import FIRST_INDEX_GROUP, Cluster, assert_behavior, require_setup, run_scenario, start_thread, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
QUOTA_BYTES, PAUSE_SECONDS, ROUND_COUNT = 1_000_000, 0.6, 5
SECOND_INDEX_GROUP = FIRST_INDEX_GROUP + 1


def separate_leaders(cluster):
    for _ in range(12):
        cluster.require_healthy()
        leaders = cluster.get_leaders()
        if leaders[FIRST_INDEX_GROUP] != leaders[SECOND_INDEX_GROUP]:
            return leaders[SECOND_INDEX_GROUP]
        cluster.restart_nodes(leaders[FIRST_INDEX_GROUP])
    require_setup(False, "both index groups have the same leader after 12 restarts")


def check_scenario():
    with Cluster(index_group_count=2) as cluster:
        tenant = cluster.create_tenant("shop", quota_bytes=QUOTA_BYTES)
        cluster.run_command("range", "move", "--tenant", "shop", "--end", "m", "--group", FIRST_INDEX_GROUP, check=False)
        cluster.run_command("range", "move", "--tenant", "shop", "--start", "m", "--group", SECOND_INDEX_GROUP, check=False)
        statuses = []
        for _ in range(ROUND_COUNT):
            paused_name = separate_leaders(cluster)
            tenant.load_value("big", bytes(QUOTA_BYTES))
            require_setup(wait_until(lambda: tenant.put_key("first", "value").status == 403, 20), "the quota refused no put in 20 s")
            cluster.signal_node(paused_name, signal.SIGSTOP)
            timer = threading.Timer(PAUSE_SECONDS, cluster.signal_node, (paused_name, signal.SIGCONT))
            timer.start()
            if HAS_TRIGGER:
                start_thread(tenant.put_key, "first", "value")
            time.sleep(0.15)
            require_setup(tenant.send_key_request("DELETE", "big").status == 204, "the delete failed")
            statuses.append(tenant.put_key("after-delete", "value").status)
            timer.join()
        usage = tenant.send_request("GET", "/v1/usage").parse_json()
        assert_behavior(403 not in statuses, f"puts after an acknowledged delete have statuses={statuses} with usage={usage}; expected no 403")
        return f"statuses={statuses}"


run_scenario(check_scenario)
