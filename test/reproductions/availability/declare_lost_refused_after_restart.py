"""One of three domains is lost, and the other machines restart, as after a power outage. The survivors' disks are intact.

The two surviving voters cannot rejoin, so the manual prescribes `declare-lost`, which must work without a majority.
With --running-gateway, the gateway does not restart, and the operator acts after 65 s.
With --five-voters, three of five control nodes are lost. CERTKV_OMIT_TRIGGER=1 keeps c0 running.
"""
import os
import subprocess
import sys
import time

from cluster import Cluster, assert_behavior, make_values, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
OPERATOR_DELAY_SECONDS = 65
DECLARATION_TIMEOUT_SECONDS = 45


def run_declaration():
    with Cluster(control_count=5 if "--five-voters" in sys.argv else 3) as cluster:
        values = make_values("key", 200)
        cluster.client.load_values(values)
        cluster.require_healthy()
        lost_names = cluster.control_names[2:]
        restarted_names = ["c1", "s0", "s1"] + ([] if IS_TRIGGER_OMITTED else ["c0"]) + ([] if "--running-gateway" in sys.argv else ["g0"])
        cluster.kill_nodes(*lost_names, "s2", *restarted_names)
        cluster.start_nodes(*restarted_names)
        time.sleep(OPERATOR_DELAY_SECONDS if "--running-gateway" in sys.argv else 5)
        environment = dict(os.environ, CERTKV_ENDPOINTS=f"http://{cluster.get_address('g0')}", CERTKV_ADMIN_TOKEN=cluster.admin.token)
        errors = []

        def declare_lost():
            result = subprocess.run([cluster.binary, "group", "declare-lost", "--dir", cluster.secrets_directory, "--yes", *lost_names],
                                    env=environment, capture_output=True, text=True)
            errors.append(result.stderr.strip().rpartition("\n")[2])
            return result.returncode == 0

        is_declared = wait_until(declare_lost, DECLARATION_TIMEOUT_SECONDS)
        assert_behavior(is_declared, f"declare-lost failed for {DECLARATION_TIMEOUT_SECONDS} s although every survivor runs on its disk; "
                                     f"get_status={cluster.client.get_key('key-00000').status}; last_error={errors[-1]}")
        cluster.client.assert_readable(values, "after declare-lost", 60)
        return f"declare-lost succeeded at attempt {len(errors)}"


run_scenario(run_declaration)
