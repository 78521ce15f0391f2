"""A tenant whose keys have all expired must be able to put again, also if the keys of many other tenants expired just before.

Each other tenant has 16,000 keys, which is within its share of a sweep pass. CERTKV_OMIT_TRIGGER=1 gives their keys no expiry.
"""
import os
import time

from cluster import Cluster, assert_behavior, make_values, map_parallel, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
TENANT_COUNT, TENANT_KEY_COUNT, BULK_KEY_COUNT, LOAD_SECONDS = 125, 16_000, 8_000, 70
QUOTA_BYTES = 100_000
MAX_DELAY_SECONDS = 15


def put_after_expiry():
    with Cluster() as cluster:
        client = cluster.create_tenant("small", quota_bytes=QUOTA_BYTES)
        other_clients = map_parallel(cluster.create_tenant, [f"tenant-{index}" for index in range(TENANT_COUNT)])
        expires_at = int(time.time()) + LOAD_SECONDS
        fields = {} if IS_TRIGGER_OMITTED else {"expiration": expires_at - 1}

        def load_other_keys(other_client):
            if time.time() > expires_at - 10:
                return 0
            for first_index in range(0, TENANT_KEY_COUNT, BULK_KEY_COUNT):
                other_client.load_values({f"key-{index:07d}": "other" for index in range(first_index, first_index + BULK_KEY_COUNT)}, **fields)
            return TENANT_KEY_COUNT

        client.load_values(make_values("cached", 100, QUOTA_BYTES // 100), expiration=expires_at)
        other_count = sum(map_parallel(load_other_keys, other_clients, 4))
        require_setup(other_count >= 800_000, f"loaded {other_count} keys in {LOAD_SECONDS} s; expected at least 800000")
        time.sleep(max(0, expires_at + 2 - time.time()))
        require_setup(client.list_keys() == [], "expected an empty list 2 s after the expiry")
        first_status = client.put_key("new", "value").status
        is_accepted = wait_until(lambda: client.put_key("new", "value").status == 200, 35)
        delay_seconds = time.time() - expires_at
        description = (f"the other tenants have {other_count} keys; 2 s after the expiry the list is empty and put={first_status}; "
                       f"is_accepted={is_accepted} {delay_seconds:.0f} s after it")
        assert_behavior(delay_seconds <= MAX_DELAY_SECONDS, f"{description}; expected 200 within {MAX_DELAY_SECONDS} s")
        return description


run_scenario(put_after_expiry)
