"""A gateway must start with a certificate file in which an earlier certificate is commented out, as it does in 77eb4b2.

CERTKV_OMIT_TRIGGER=1 omits the comment.
"""
import os
import subprocess
import time

from cluster import Cluster, assert_behavior, run_scenario

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"


def check_scenario():
    with Cluster() as cluster:
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout leaf.key -out chain.pem -subj /CN=localhost -days 2"
        subprocess.run(command.split(), cwd=cluster.directory, capture_output=True, check=True)
        chain = cluster.read_file("chain.pem")
        if not IS_TRIGGER_OMITTED:
            cluster.write_file("chain.pem", chain + "".join(f"# {line}\n" for line in chain.splitlines()))
        cluster.stop_nodes("g0")
        cluster.start_nodes("g0", flags=["--tls-certificate", f"{cluster.directory}/chain.pem", "--tls-key", f"{cluster.directory}/leaf.key"])
        time.sleep(5)
        assert_behavior(cluster.is_running("g0"), f"the gateway exited: {cluster.get_last_log_line('g0')}")
        return "the gateway runs"


run_scenario(check_scenario)
