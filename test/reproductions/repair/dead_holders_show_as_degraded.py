#!/usr/bin/env python3
"""All three holders of a value die, and a low repair rate delays the reports of their successors.

Fails if the health is not critical while the get fails, if `missing` calls a running node unresponsive, or if `locate` omits the holders.
"""
import time

from cluster import KIB, Cluster, assert_behavior, make_values, require_setup, run_scenario, wait_until


def check_scenario():
    with Cluster(storage_count=7) as cluster:
        values = make_values("key", 1500, 16 * KIB)
        cluster.client.load_values(values)
        cluster.run_reconciliation()
        settings = {"repair_delay": "5s", "repair_bytes_per_second": 32 * KIB}
        require_setup(cluster.admin.send_request("PATCH", "/v1/admin/settings", settings).status == 200, "the settings were refused")
        key = next(iter(values))

        def locate_key():
            return cluster.admin.send_request("GET", f"/v1/admin/locate?tenant=default&key={key}").parse_json()

        holder_names = sorted(copy["node"] for copy in locate_key()["copies"])
        cluster.clear_gateway_cache()
        cluster.kill_nodes(*holder_names)
        require_setup(wait_until(lambda: cluster.get_status()["placement_groups"]["moving"] > 0, 60), "no repair started in 60 s")
        violations = set()
        for _ in range(20):
            if (level := cluster.get_status()["health"]["level"]) != "critical":
                violations.add(f"{level=}")
            if names := cluster.admin.send_request("GET", "/v1/admin/missing").parse_json()["unresponsive_nodes"]:
                violations.add(f"missing has unresponsive_nodes={names}")
            time.sleep(1)
        require_setup(cluster.client.get_key(key).status == 503, "the value is still readable")
        if (names := sorted(locate_key().get("unresponsive_nodes", []))) != holder_names:
            violations.add(f"locate has unresponsive_nodes={names}; expected {holder_names}")
        assert_behavior(not violations, "; ".join(sorted(violations)))
        return "the status was critical, and only the holders were unresponsive"


run_scenario(check_scenario)
