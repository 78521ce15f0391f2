#!/usr/bin/env python3
"""An attempt is delayed before the gateway. Its range moves, the call is repeated there with its Idempotency-Key, and the key is deleted.
The first group then has no leader until the stored result has expired, the range returns, and the delayed attempt arrives.

Fails if that attempt revives the key. Takes 7 minutes. CERTKV_OMIT_TRIGGER=1 omits the outage.
"""
import os
import time

from cluster import ROOT_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until

OUTAGE_SECONDS = 412  # The longest retention of a small write's result is 410 s.


class SixVoterCluster(Cluster):
    """Has 6 control nodes in 3 domains, so that one group can lose its majority alone."""

    def run_command(self, *arguments, check=True):
        if arguments[0] == "init":
            arguments = [*arguments[:-6], *[f"{name},d{int(name[1:]) % 3},{self.get_address(name)}" for name in self.control_names]]
        return super().run_command(*arguments, check=check)


def fetch_write_headers(client, group_id):
    def get_deadline():
        return client.get_key("key", {"X-Renew-Deadline": "1"}).headers.get("X-Write-Deadline", "")

    require_setup(wait_until(lambda: f";{group_id}=" in get_deadline(), 30), f"no deadline covers group {group_id}")
    return {"Idempotency-Key": "call", "X-Write-Deadline": get_deadline()}


def check_scenario(gateway_offset_seconds=0):
    with SixVoterCluster(control_count=6, index_group_count=2, has_clock_offsets=bool(gateway_offset_seconds)) as cluster:
        client, voters = cluster.client, {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        first_group, second_group = (2, 3) if len(voters[2] - voters[ROOT_GROUP]) >= 2 else (3, 2)
        stopped_names = voters[first_group] - voters[ROOT_GROUP] - voters[second_group]
        require_setup(len(stopped_names) >= 2, f"the groups share a majority: {voters=}")
        cluster.move_tenant("default", first_group)
        if gateway_offset_seconds:
            cluster.set_clock_offset(gateway_offset_seconds, "g0")
        delayed_headers = fetch_write_headers(client, first_group)
        if gateway_offset_seconds:
            cluster.set_clock_offset(0, "g0")
        cluster.move_tenant("default", second_group)
        require_setup(client.put_key("key", "value", fetch_write_headers(client, second_group)).status == 200, "the repeated call failed")
        require_setup(client.send_key_request("DELETE", "key").status == 204, "the delete failed")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.kill_nodes(*stopped_names)
            time.sleep(OUTAGE_SECONDS)
            cluster.start_exited_nodes()
        # Moves to the group are canceled until it has accepted the downtime.
        require_setup(wait_until(lambda: cluster.move_tenant("default", first_group, check=False), 120), "the range did not return in 120 s")
        fetch_write_headers(client, first_group)
        put_status = client.put_key("key", "value", delayed_headers).status
        get_status = client.get_key("key").status
        description = f"the delayed attempt has {put_status=}, and the deleted key has {get_status=}"
        assert_behavior(get_status == 404, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
