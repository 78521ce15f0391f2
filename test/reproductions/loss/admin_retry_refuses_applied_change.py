#!/usr/bin/env python3
"""An admin change that took effect must not get a refusal from the gateway's retry (refusals-have-no-effect).

The root leader's packets to gateway g0 are dropped for 3 s after it has received two changes of one admin token: one pauses
collection, and the other revokes that token. CERTKV_OMIT_TRIGGER=1 omits the partition.
The script runs in a network namespace of its own, and needs nft.
"""
import os
import signal
import subprocess
import sys
import time

from cluster import (ROOT_GROUP, Client, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, require_setup,
                     run_scenario, start_thread)

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def run_nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def check_retried_changes():
    if "--in-namespace" not in sys.argv:
        command = [*get_unshare_command(), sys.executable, *sys.argv, "--in-namespace"]
        os.execvp(command[0], command)
    enable_private_loopback()
    with Cluster(has_distinct_addresses=True) as cluster:
        token = cluster.admin.send_request("POST", "/v1/admin/tokens").parse_json()
        revoked_admin, statuses = Client(cluster.port, token["token"]), {}
        require_setup(revoked_admin.send_request("GET", "/v1/admin/settings").status == 200, "the new token is refused")

        def send_change(name, method, path, body=None):
            statuses[name] = revoked_admin.send_request(method, "/v1/admin" + path, body).status

        leader = cluster.get_leaders()[ROOT_GROUP]
        followers = [name for name in cluster.control_names if name != leader]
        run_nft("table ip partition {\nchain input {\ntype filter hook input priority 0;\n}\n}\n")
        # A pause of the followers for 0.3 s only positions the partition between the requests and their responses.
        for name in followers:
            cluster.signal_node(name, signal.SIGSTOP)
        threads = [start_thread(send_change, "settings", "PATCH", "/settings", {"is_collection_paused": True})]
        time.sleep(0.1)
        threads.append(start_thread(send_change, "revocation", "DELETE", f"/tokens/{token['id']}"))
        time.sleep(0.2)
        if not IS_TRIGGER_OMITTED:
            run_nft(f"add rule ip partition input ip saddr {cluster.get_source_ip(leader)} ip daddr {cluster.get_source_ip('g0')} drop\n")
        for name in followers:
            cluster.signal_node(name, signal.SIGCONT)
        time.sleep(3)
        run_nft("delete table ip partition\n")
        for thread in threads:
            thread.join()
        token_ids = [listed["id"] for listed in cluster.admin.send_request("GET", "/v1/admin/tokens").parse_json()["tokens"]]
        effects = {"settings": cluster.admin.send_request("GET", "/v1/admin/settings").parse_json()["is_collection_paused"], "revocation": token["id"] not in token_ids}
        require_setup(any(effects.values()), f"{statuses=} {effects=}; expected an effect")
        refused = {name: status for name, status in statuses.items() if effects[name] and status not in (200, 204, 504)}
        assert_behavior(not refused, f"changes took effect, but got statuses={refused}; expected success or 504")
        return f"{statuses=} {effects=}"


run_scenario(check_retried_changes)
