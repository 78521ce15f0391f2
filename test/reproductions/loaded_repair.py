"""Kills nodes of a LargeCluster under checked load, and judges the repair."""
import hashlib
import os
import re
import subprocess
import time

from cluster import BASE_PORT, assert_behavior, map_parallel, require_setup, start_thread
from large_cluster import count_link_bytes, limit_links

LINK_MBIT = int(os.environ.get("CERTKV_LINK_MBIT", "50"))
REQUESTS_PER_SECOND = int(os.environ.get("CERTKV_RATE", "1000"))
CLIENT_COUNT, ROUND_SECONDS, REPAIR_TIMEOUT_SECONDS = 20, 20, 240
PUT_BATCH_LENGTH, GET_BATCH_LENGTH = 2000, 100


class DataSet:
    """Distinct values that follow from their keys."""

    def __init__(self, client, key_count, value_size):
        self.client, self.key_count, self.value_size = client, key_count, value_size

    def make_batch(self, start, length):
        keys = (f"key-{index}" for index in range(start, min(start + length, self.key_count)))
        return {key: hashlib.shake_128(key.encode()).hexdigest(self.value_size // 2) for key in keys}

    def load_values(self):
        map_parallel(lambda start: self.client.load_values(self.make_batch(start, PUT_BATCH_LENGTH)), range(0, self.key_count, PUT_BATCH_LENGTH), 8)

    def assert_batch(self, start):
        expected = self.make_batch(start, GET_BATCH_LENGTH)
        response = self.client.send_request("POST", self.client.namespace_path + "/bulk/get", {"keys": list(expected)})
        assert_behavior(response.status == 200, f"the bulk get from key-{start} has status={response.status} body={response.body[:200]}")
        assert_behavior(response.parse_json()["result"]["values"] == expected, f"the bulk get from key-{start} has a wrong value")

    def assert_values(self):
        map_parallel(self.assert_batch, range(0, self.key_count, GET_BATCH_LENGTH), 8)


def run_load_round(cluster):
    """Returns the calls of the Go clients, which must all succeed, and the failures of bench, which does not retry."""
    environment = dict(os.environ, CERTKV_ENDPOINTS=f"http://127.0.0.1:{BASE_PORT}", CERTKV_ADMIN_TOKEN=cluster.admin.token)
    clients = subprocess.Popen([f"{cluster.directory}/run-clients", "-count", str(CLIENT_COUNT), "-duration", f"{ROUND_SECONDS}s"],
                               env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.children.append(clients)
    _, bench_failures = cluster.run_bench(REQUESTS_PER_SECOND, ROUND_SECONDS)
    output = clients.communicate()[0]
    totals = re.search(r"^call_count=(\d+) failure_count=0$", output, re.MULTILINE)
    assert_behavior(totals, f"calls of the Go client failed: {[line for line in output.splitlines() if '<nil>' not in line][-5:]}")
    return int(totals[1]), bench_failures


def is_repaired(status, victim_names):
    if not status or any(node["placement_group_count"] for node in status["nodes"] if node["name"] in victim_names):
        return False
    return not (status["placement_groups"]["degraded"] or status["placement_groups"]["moving"] or status["missing_body_count"])


def check_repair(cluster, key_count, value_size, limited_nodes, victims):
    subprocess.run(["go", "build", "-o", cluster.directory, "./scripts/scale/run-clients"], cwd=os.environ["CERTKV_CHECKOUT"], check=True)
    data_set, victim_names = DataSet(cluster.client, key_count, value_size), {node["name"] for node in victims}
    data_set.load_values()
    cluster.preload_workload(tenant_count=100, key_count=2000)
    cluster.run_command("status", "--wait", "90s")
    limit_links(limited_nodes, "src", LINK_MBIT)
    _, failures = cluster.run_bench(REQUESTS_PER_SECOND, 5)
    require_setup(not failures, f"requests fail before the fault: {failures}")
    lost_count = sum(node["body_count"] for node in cluster.get_status()["nodes"] if node["name"] in victim_names)
    earlier_count, call_count = cluster.count_step_downs(), 0

    start_thread(lambda: (time.sleep(3), cluster.kill_nodes(victims)))  # The first round is running by then.
    start, status = time.monotonic(), {}
    while not is_repaired(status, victim_names):
        assert_behavior(time.monotonic() - start < REPAIR_TIMEOUT_SECONDS, f"repair is unfinished after {REPAIR_TIMEOUT_SECONDS} s: {status.get('health')}")
        round_call_count, failures = run_load_round(cluster)
        call_count, status, seconds = call_count + round_call_count, cluster.get_status(), time.monotonic() - start
        print(f"{seconds:.0f} s: limited links carried {count_link_bytes() >> 20} MiB, bench_failures={failures} placement_groups={status.get('placement_groups')}")
    step_down_count = cluster.count_step_downs() - earlier_count
    assert_behavior(step_down_count == 0, f"leaders lost their quorum {step_down_count} times")
    copy_count = sum(node["body_count"] for node in status["nodes"] if node["name"] not in victim_names)
    assert_behavior(copy_count >= 3 * key_count, f"the remaining nodes have {copy_count=}; expected at least {3 * key_count}")

    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    (gateway,) = cluster.select_nodes(role="gateway")
    for command in ("stop-node", "start-node"):  # Empties its cache.
        cluster.run_command("cluster", command, gateway["name"])
    cluster.client.assert_writable("after the gateway's restart")
    data_set.assert_values()
    return f"{lost_count} copies were rebuilt within {seconds:.0f} s, {call_count} calls succeeded, no leader stepped down, and {key_count} values are right"
