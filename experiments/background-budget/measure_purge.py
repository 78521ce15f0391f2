#!/usr/bin/env python3
"""Prints the other tenants' latency at 70% of saturation while a tenant of 400,000 keys is purged.

Run it like a script of test/reproductions/load.
"""
import re

from cluster import map_parallel, run_scenario
from stress import MIXED_PROFILE, StressCluster, enter_network_namespace


def count_swept_keys(cluster):
    pages = [cluster.admin.send_request("GET", f"/metrics?node={name}").body.decode() for name in cluster.control_names]
    return sum(float(value) for page in pages for value in re.findall(r"^certkv_index_swept_keys_total (.*)", page, re.M))


def measure_purge():
    with StressCluster(6, 6, 1) as cluster:
        client = cluster.create_tenant("purged")
        map_parallel(lambda start: client.load_pairs([{"key": f"p/{index:08d}", "value": "x" * 200} for index in range(start, start + 2000)]), range(0, 400_000, 2000), 6)
        cluster.run_command("settings", "--tenant-retention", "1s")
        generator = cluster.start_generator(cluster.create_tokens("t", 64), key_count=20_000, pool_size=15_000, **MIXED_PROFILE)
        generator.preload_keys()
        generator.set_profile(rate=0.7 * generator.measure_saturation(concurrency=1024))
        before = generator.run_phase("before", 8)
        status = cluster.admin.send_request("DELETE", "/v1/admin/tenants/purged").status
        during = generator.run_phase("purge", 25)
        return (f"delete status={status} swept_keys={count_swept_keys(cluster):.0f} get p99 in ms before={before['get'][2]} during={during['get'][2]} "
                f"failed={sum(during['errors'].values())} late={during['late']} steal={during['steal']}")


enter_network_namespace()
run_scenario(measure_purge)
