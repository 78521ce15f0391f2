"""The control nodes are down for 70 s, with correct clocks. After their return, a key is read, and overwritten 2 s later.

Fails if `as_of` with the time of that read returns the later value. Takes 2 minutes.
"""
import sys
import time

from cluster import Cluster, assert_behavior, require_setup, run_scenario

OUTAGE_SECONDS = int(sys.argv[1]) if len(sys.argv) > 1 else 70


def check_scenario():
    with Cluster() as cluster:
        tenant = cluster.create_tenant("shop", history="1h")
        tenant.load_value("key", "good")
        cluster.kill_nodes(*cluster.control_names)
        time.sleep(OUTAGE_SECONDS)
        cluster.start_nodes(*cluster.control_names)
        require_setup(tenant.wait_for_reads({"key": "good"}) == {"correct": 1}, "the key is unreadable after the outage")
        as_of = time.time()
        time.sleep(2)
        tenant.load_value("key", "bad")
        results = []
        for _ in range(9):
            response = tenant.send_key_request("GET", "key", as_of=f"{as_of:.3f}")
            results.append(response.body.decode() if response.status == 200 else response.status)
            time.sleep(5)
        written_at_ms = tenant.send_request("GET", "/v1/versions?key=key").parse_json()["versions"][0]["written_at_ms"] or 0
        description = f"as_of returned {results}; the put 2 s after that time is recorded at {written_at_ms / 1000 - as_of:+.1f} s"
        assert_behavior("bad" not in results, description)
        return description


run_scenario(check_scenario)
