#!/usr/bin/env python3
"""An SDK deletes a key twice, and each call's first attempt is delayed past its retry. Between the calls, the key's range moves.
The first group then has no leader for 20 s, the range returns, and the second delayed attempt arrives, well within 150 s.

Fails if that attempt deletes a later put. CERTKV_OMIT_TRIGGER=1 omits the outage.
"""
import os
import time

from cluster import ROOT_GROUP, Cluster, assert_behavior, require_setup, run_scenario, wait_until

OUTAGE_SECONDS = 20
RETENTION_SECONDS = 150


class SixVoterCluster(Cluster):
    """Has 6 control nodes in 3 domains, so that one group can lose its majority alone."""

    def run_command(self, *arguments, check=True):
        if arguments[0] == "init":
            arguments = [*arguments[:-6], *[f"{name},d{int(name[1:]) % 3},{self.get_address(name)}" for name in self.control_names]]
        return super().run_command(*arguments, check=check)


def send_sdk_delete(client, retry_count):
    return client.send_request("DELETE", f"{client.namespace_path}/values/key", None, {"X-Stainless-Retry-Count": str(retry_count)}).status


def check_scenario():
    with SixVoterCluster(control_count=6, index_group_count=2) as cluster:
        client, voters = cluster.client, {group["id"]: set(group["voters"]) for group in cluster.get_status()["groups"]}
        first_group, second_group = (2, 3) if len(voters[2] - voters[ROOT_GROUP]) >= 2 else (3, 2)
        stopped_names = voters[first_group] - voters[ROOT_GROUP] - voters[second_group]
        require_setup(len(stopped_names) >= 2, f"the groups share a majority: {voters=}")
        cluster.move_tenant("default", first_group)
        require_setup(send_sdk_delete(client, 1) == 200, "the retry of the first call failed")
        client.load_value("key", "first")
        require_setup(send_sdk_delete(client, 0) == 504, "the delayed attempt of the first call was not refused")
        require_setup(client.send_key_request("DELETE", "key").status == 204, "the native delete failed")
        cluster.move_tenant("default", second_group)
        start = time.monotonic()
        require_setup(send_sdk_delete(client, 1) == 200, "the retry of the second call failed")
        client.load_value("key", "second")
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            cluster.kill_nodes(*stopped_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_exited_nodes()
        require_setup(wait_until(lambda: cluster.move_tenant("default", first_group, check=False), 100), "the range did not return in 100 s")
        delete_status, delay_seconds = send_sdk_delete(client, 0), round(time.monotonic() - start)
        require_setup(delay_seconds < RETENTION_SECONDS, f"{delay_seconds=} exceeds the documented protection")
        get_status = client.get_key("key").status
        description = f"after {delay_seconds=} the first attempt has {delete_status=}, and the later put has {get_status=}"
        assert_behavior(get_status == 200, description)
        return description


if __name__ == "__main__":
    run_scenario(check_scenario)
