"""Eight `certkv reconcile` commands get two endpoints. One gateway is paused, and 2 s later its packets are dropped.

Fails if a command has not ended after 80 s. CERTKV_OMIT_TRIGGER=1 omits the partition. Runs in its own network namespace; needs nft.
"""
import os
import signal
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, run_scenario, wait_until


def check_scenario():
    if "--in-namespace" not in sys.argv:
        command = [*get_unshare_command(), sys.executable, __file__, "--in-namespace"]
        os.execvp(command[0], command)
    enable_private_loopback()
    with Cluster(gateway_count=2) as cluster:
        environment = {"CERTKV_ENDPOINTS": ",".join(f"http://{cluster.get_address(name)}" for name in cluster.gateway_names), "CERTKV_ADMIN_TOKEN": cluster.admin.token}
        cluster.signal_node("g1", signal.SIGSTOP)  # It keeps the requests in progress, as a long reconciliation does.
        start = time.monotonic()
        processes = [subprocess.Popen([cluster.binary, "reconcile"], env=environment, stdout=subprocess.DEVNULL) for _ in range(8)]
        time.sleep(2)
        if os.environ.get("CERTKV_OMIT_TRIGGER") != "1":
            rules = f"table inet partition {{\nchain input {{\ntype filter hook input priority 0\ntcp dport {BASE_PORT + 1} drop\n}}\n}}\n"
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        wait_until(lambda: all(process.poll() is not None for process in processes), 80)
        exit_statuses = [process.poll() for process in processes]
        for process in processes:
            process.kill()
        description = f"after {time.monotonic() - start:.0f} s, exit_statuses={exit_statuses}"
        assert_behavior(set(exit_statuses) == {0}, f"{description}, where None is a running command")
        return description


run_scenario(check_scenario)
