"""Control nodes c1 and c2 are declared lost, and s1, s2 and g1 falsely named as stopped, behind a partition that then ends for some nodes, but not for them.

In one round the storage nodes reach the survivor again, and in another the gateway of the lost side does. Fails if a write that
this gateway acknowledges 15 s later is lost. Needs nft.
"""
import subprocess
import time

from cluster import Client, Cluster, assert_behavior, has_wrong_answer, make_values, require_setup, run_scenario, wait_until
from partition import enter_private_network

SURVIVING_NAMES = ["c0", "s0", "g0"]


def separate_from_survivors(cluster, *names):
    """Replaces the rules of the script's network namespace."""
    local, remote = (", ".join(map(cluster.get_source_ip, side)) for side in (SURVIVING_NAMES, names))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""flush ruleset
        table ip partition {{ chain input {{ type filter hook input priority 0
        ip saddr {{ {local} }} ip daddr {{ {remote} }} drop
        ip saddr {{ {remote} }} ip daddr {{ {local} }} drop; }}; }}""")


def run_round(reconnected_names):
    with Cluster(gateway_count=2, has_distinct_addresses=True) as cluster:
        remote_client, earlier = Client(cluster.port + 1, cluster.client.token, "default"), make_values("earlier", 20)
        cluster.client.load_values(earlier)
        remote_names = [name for name in cluster.names if name not in SURVIVING_NAMES]
        separate_from_survivors(cluster, *remote_names)
        time.sleep(6)
        require_setup(wait_until(lambda: cluster.run_command("group", "declare-lost", "--dir", cluster.secrets_directory, "--yes", "c1", "c2",
                                                             "--stopped", "s1,s2,g1", "--endpoints", f"http://{cluster.get_address('g0')}", check=False), 20),
                      "the declaration was refused for 20 s")
        separate_from_survivors(cluster, *[name for name in remote_names if name not in reconnected_names])
        time.sleep(15)
        expected = remote_client.put_values(make_values("later", 30))
        if "g1" in reconnected_names and remote_client.send_key_request("DELETE", "earlier-00001").status in (200, 204):
            expected["earlier-00001"] = None
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        require_setup(wait_until(lambda: cluster.client.get_key("earlier-00000").status == 200, 60), "no get succeeded within 60 s of the partition's end")
        read_counts = cluster.client.wait_for_reads(expected, 20)
        description = f"{reconnected_names=} acknowledged_count={len(expected)} {read_counts=}"
        assert_behavior(not has_wrong_answer(read_counts), description)
        return description


enter_private_network()
run_scenario(lambda: [run_round(names) for names in (["s1", "s2"], ["g1"])])
