"""`certkv backup create` runs with default flags in a second network namespace, over a link with a limited rate that never goes down.
Fails if the backup fails. CERTKV_OMIT_TRIGGER=1 sets --bytes-per-second below the link's rate. Needs unshare, nsenter, ip and tc.
Usage: backup_fails_on_slow_link.py [MEGABITS_PER_SECOND KEY_COUNT VALUE_BYTES]
"""
import os
import subprocess
import sys
import time

from cluster import BASE_PORT, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, map_parallel, require_setup, run_scenario, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
NAMESPACE_FLAG = "--in-network-namespace"
MEGABITS_PER_SECOND, KEY_COUNT, VALUE_BYTES = [int(text) for text in sys.argv[1:] if text != NAMESPACE_FLAG] or (8, 800, 100_000)
GATEWAY_IP, CLIENT_IP = "10.77.0.1", "10.77.0.2"


class LinkedCluster(Cluster):
    def start_nodes(self, *names, **options):
        for name in names:
            super().start_nodes(name, flags=("--listen", f"0.0.0.0:{BASE_PORT}") if name == "g0" else ())


def create_link(peer_pid):
    """Returns the command prefix that enters the peer's namespace."""
    require_setup(wait_until(lambda: os.readlink(f"/proc/{peer_pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10), "the peer has no namespace after 10 s")
    prefix = f"nsenter --target {peer_pid} --net"
    shaping = f"root tbf rate {MEGABITS_PER_SECOND}mbit burst 16kb latency 100ms"
    for command in (f"ip link add near type veth peer name far netns {peer_pid}", f"ip address add {GATEWAY_IP}/24 dev near", "ip link set near up",
                    f"{prefix} ip address add {CLIENT_IP}/24 dev far", f"{prefix} ip link set far up",
                    f"tc qdisc add dev near {shaping}", f"{prefix} tc qdisc add dev far {shaping}"):
        subprocess.run(command.split(), check=True)
    return prefix.split()


def check_scenario():
    if NAMESPACE_FLAG not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), sys.executable, "-B", *sys.argv, NAMESPACE_FLAG])
    enable_private_loopback()
    peer = subprocess.Popen(["unshare", "--net", "sleep", "900"])
    try:
        prefix = create_link(peer.pid)
        with LinkedCluster() as cluster:
            map_parallel(lambda index: cluster.client.load_value(f"key-{index}", os.urandom(VALUE_BYTES)), range(KEY_COUNT), 8)
            environment = {"PATH": os.environ["PATH"], "CERTKV_ENDPOINTS": f"http://{GATEWAY_IP}:{BASE_PORT}", "CERTKV_ADMIN_TOKEN": cluster.admin.token, "TMPDIR": cluster.directory}
            flags = [] if HAS_TRIGGER else ["--bytes-per-second", str(MEGABITS_PER_SECOND * 100_000)]
            start_time = time.monotonic()
            result = subprocess.run([*prefix, cluster.binary, "backup", "create", f"{cluster.directory}/repository", *flags], env=environment, capture_output=True, text=True, timeout=400)
            description = f"exit_status={result.returncode} after {time.monotonic() - start_time:.0f} s"
            assert_behavior(result.returncode == 0, f"the backup failed at {MEGABITS_PER_SECOND} Mbit/s: {description}: {result.stderr[-400:]}")
            return description
    finally:
        peer.kill()
        peer.wait()


run_scenario(check_scenario)
