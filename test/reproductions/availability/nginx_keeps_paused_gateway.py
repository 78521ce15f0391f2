"""Behind deploy/nginx.conf, gateway g0 is restarted under load, so nginx's idle connections lead to g1. Then g1 is paused.
Fails if `certkv put` through nginx fails 10 s later, although g0 serves. CERTKV_OMIT_TRIGGER=1 passes both gateways as endpoints instead.
Needs nginx and openssl.
"""
import os
import signal
import subprocess
import time

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, make_values, map_parallel, require_setup, run_scenario, wait_until
from shipped_nginx import run_nginx

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT
PUT_COUNT = 4


def check_scenario():
    with Cluster(gateway_count=2) as cluster, run_nginx(cluster, PROXY_PORT) as certificate_path:
        proxy_flags = ("--endpoints", f"https://127.0.0.1:{PROXY_PORT}", "--ca-file", certificate_path)
        cluster.client.load_values(make_values("key", 300, 40_000))
        cluster.stop_nodes("g0")
        map_parallel(lambda index: cluster.run_command("export", f"export-{index}", *proxy_flags), range(4))
        cluster.start_nodes("g0")
        require_setup(wait_until(lambda: cluster.client.put_key("direct", "value").status == 200, 30), "g0 refused puts for 30 s")
        cluster.signal_node("g1", signal.SIGSTOP)
        time.sleep(10)  # docs/deployment.md expects a proxy to notice a failure within 10 s.
        environment = {"CERTKV_ENDPOINTS": ",".join(f"http://{cluster.get_address(name)}" for name in cluster.gateway_names), "CERTKV_TOKEN": cluster.client.token}

        def run_put(index):
            arguments = [cluster.binary, "put", f"put-{index}", "value", *(proxy_flags if HAS_TRIGGER else ())]
            return subprocess.run(arguments, env=environment, capture_output=True, text=True, timeout=120)

        results = map_parallel(run_put, range(PUT_COUNT))
        exit_statuses = [result.returncode for result in results]
        assert_behavior(not any(exit_statuses), f"puts through nginx have exit_statuses={exit_statuses}, although g0 serves: "
                        f"{max(results, key=lambda result: result.returncode).stderr[-160:]}")
        return f"exit_statuses={exit_statuses}"


run_scenario(check_scenario)
