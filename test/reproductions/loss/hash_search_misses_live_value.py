"""A put by hash must not get 404 if the tenant has a live key with that value at every instant of the request.

Many keys with the value have just expired. During the search, the live key "z" is renamed: a put of "a", and then a delete of "z".
CERTKV_OMIT_TRIGGER=1 renames it before the request.
"""
import os
import time

from cluster import Cluster, assert_behavior, map_parallel, require_setup, run_scenario, start_thread

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
EXPIRING_KEY_COUNT, BULK_KEY_COUNT, LOAD_SECONDS, TRIAL_COUNT = 200_000, 10_000, 35, 3


def check_search_by_hash():
    with Cluster() as cluster:
        client, expires_at, statuses = cluster.client, int(time.time()) + LOAD_SECONDS, []
        map_parallel(lambda first_index: client.load_values({f"key-{first_index + index:07d}": "value" for index in range(BULK_KEY_COUNT)}, expiration=expires_at),
                     range(0, EXPIRING_KEY_COUNT, BULK_KEY_COUNT), 4)
        value_hash = client.put_key("z", "value").parse_json()["hash"]
        time.sleep(max(0, expires_at + 1.2 - time.time()))

        def rename_key(source, target):
            require_setup(client.put_key(target, "value").status == 200 and client.send_key_request("DELETE", source).status == 204, "the rename failed")

        for _ in range(TRIAL_COUNT):
            if IS_TRIGGER_OMITTED:
                rename_key("z", "a")
            thread = start_thread(lambda: statuses.append(client.send_key_request("POST", "copy", from_hash=value_hash).status))
            time.sleep(0.03)
            rename_key("z", "a")
            thread.join()
            client.send_key_request("DELETE", "copy")
            rename_key("a", "z")
        assert_behavior(404 not in statuses, f"puts by hash have statuses={statuses}, although a live key always had the value; expected 200 or 503")
        return f"statuses={statuses}"


run_scenario(check_search_by_hash)
