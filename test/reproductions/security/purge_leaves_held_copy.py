#!/usr/bin/env python3
"""A tenant is deleted and purged while a client slowly downloads one of its values.

Fails if `tenant purge --wait` succeeds while a storage node has the value's file. With CERTKV_OMIT_TRIGGER=1, the client
finishes the download first.
"""
import glob
import http.client
import os
import time

from cluster import KIB, MIB, Cluster, assert_behavior, require_setup, run_scenario, start_thread


def purge_tenant(cluster, results):
    tenant_id = cluster.admin.send_request("DELETE", "/v1/admin/tenants/purged").parse_json()["id"]
    has_succeeded = cluster.run_command("tenant", "purge", tenant_id, "--wait", check=False)
    results.update(has_succeeded=has_succeeded, paths=list_body_files(cluster))


def list_body_files(cluster):
    return glob.glob(os.path.join(cluster.get_data_directory("s*"), "*.body"))


def check_scenario():
    with Cluster() as cluster:
        tenant, results = cluster.create_tenant("purged"), {}
        tenant.load_value("key", os.urandom(25 * MIB))
        cluster.clear_gateway_cache()
        cluster.require_healthy()
        require_setup(list_body_files(cluster), "the value has no file")
        with tenant.open_raw_request("GET", "/v1/keys/key") as connection:
            response = http.client.HTTPResponse(connection)
            response.begin()
            require_setup(response.status == 200, f"the get has status={response.status}")
            if os.environ.get("CERTKV_OMIT_TRIGGER") == "1":
                response.read()
                time.sleep(15)  # The hold of the download ends.
            purge = start_thread(purge_tenant, cluster, results)
            while purge.is_alive():
                response.read(16 * KIB)
                time.sleep(0.05)
        require_setup(results, "the purge did not return")
        message = f"the purge has has_succeeded={results['has_succeeded']}, and {len(results['paths'])} files of the value remain"
        assert_behavior(not results["has_succeeded"] or not results["paths"], message)
        return message


run_scenario(check_scenario)
