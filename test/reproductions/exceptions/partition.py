"""Cuts nodes off from the others, in a network namespace of the script's own."""
import os
import subprocess
import sys

from cluster import enable_private_loopback, get_unshare_command

NAMESPACE_FLAG = "--in-namespace"


def enter_private_network():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, *sys.argv, NAMESPACE_FLAG])
    enable_private_loopback()


def partition_nodes(cluster, *names):
    """Needs a cluster with has_distinct_addresses."""
    inside = ", ".join(map(cluster.get_source_ip, names))
    outside = ", ".join(cluster.get_source_ip(name) for name in cluster.names if name not in names)
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table ip partition {{ chain input {{ type filter hook input priority 0
        ip saddr {{ {inside} }} ip daddr {{ {outside} }} drop
        ip saddr {{ {outside} }} ip daddr {{ {inside} }} drop; }}; }}""")
