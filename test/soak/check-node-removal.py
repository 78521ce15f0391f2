#!/usr/bin/env python3
"""Replaces a node of each role repeatedly: adds its successor, drains it and removes it. Checks that no removed node returns.

It runs the nodes on this machine, with their files under TMPDIR, on 9 ports from CERTKV_FIRST_PORT. CERTKV names the binary,
CERTKV_SECRETS_DIRECTORY the directory of `certkv init`, and CERTKV_HOST the address that other nodes dial.
"""

import contextlib
import os
import random
import signal
import subprocess
import tempfile
import threading
import time

from gateway_client import NO_REPLY, call_admin, create_tenant, report_violation, run_workers, send_request

CERTKV, SECRETS_DIRECTORY, HOST = (os.environ[name] for name in ("CERTKV", "CERTKV_SECRETS_DIRECTORY", "CERTKV_HOST"))
FIRST_PORT = int(os.environ["CERTKV_FIRST_PORT"])
ROLES = ("storage", "control", "gateway")
ROLE_FLAGS = {"storage": ["--capacity", "2GiB"], "control": [], "gateway": ["--cache", "16MiB"]}
# For the current node, its successor and a removed node.
PORTS_PER_ROLE = 3
STEP_TIMEOUT_SECONDS = 600
SERVICE_SECONDS = 30
PROBE_SECONDS = 15
MAX_REVOCATION_SECONDS = 5
issue_lock = threading.Lock()


class Node:
    def __init__(self, role, domain, directory):
        self.role, self.name = role, f"{role}-{random.getrandbits(48):012x}"
        self.path, self.process, self.port = os.path.join(directory, self.name), None, None
        with issue_lock:
            command = [CERTKV, "credentials", "issue", "--dir", SECRETS_DIRECTORY, "--role", role, f"{self.name},{domain}"]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start(self, port):
        command = [CERTKV, self.role, "--credentials", f"{SECRETS_DIRECTORY}/credentials/{self.name}.json", *ROLE_FLAGS[self.role]]
        command += ["--listen", f"0.0.0.0:{port}", "--advertise", f"{HOST}:{port}"] + ["--data-dir", self.path] * (self.role != "gateway")
        with open(self.path + ".log", "a") as log:
            self.process, self.port = subprocess.Popen(command, stdout=log, stderr=log), port

    def kill(self):
        self.process.kill()
        self.process.wait()

    def get_status(self):
        """Returns the node's entry in the root leader's status, or an empty one."""
        while (status := call_admin("GET", "/status")[1]).get("is_stale"):
            time.sleep(1)
        return next((entry for entry in status["nodes"] if entry["name"] == self.name), {})


def wait_until(condition, description):
    deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} took over {STEP_TIMEOUT_SECONDS} s")
        time.sleep(1)


def count_holdings(entry):
    return entry["placement_group_count"] + entry["replica_count"]


def remove_node(node, generator, counts):
    """Drains the node, and removes it without force while it is running, paused or killed."""
    if node.role != "gateway":
        counts[f"{node.role} nodes that held data"] += count_holdings(node.get_status()) > 0
        wait_until(lambda: call_admin("POST", f"/nodes/{node.name}/drain", {"enabled": True})[0] == 204, f"starting the drain of {node.name}")
        wait_until(lambda: (entry := node.get_status())["is_draining"] and count_holdings(entry) == 0, f"the drain of {node.name}")
    if node.process.poll() is not None:
        report_violation(counts, f"{node.name} exited with status {node.process.returncode}")
    node.process.send_signal(generator.choice((signal.SIGCONT, signal.SIGSTOP, signal.SIGKILL)))
    wait_until(lambda: call_admin("DELETE", "/nodes/" + node.name)[0] == 204, f"the removal of {node.name}")
    counts[f"{node.role} removals"] += 1
    time.sleep(MAX_REVOCATION_SECONDS)
    node.process.send_signal(signal.SIGCONT)


def probe_removed_node(node, token, counts):
    deadline = time.monotonic() + PROBE_SECONDS
    while time.monotonic() < deadline:
        counts["probes of removed nodes"] += 1
        if entry := node.get_status():
            report_violation(counts, f"the status lists removed node {entry}")
        if node.role == "gateway" and (status := send_request(f"http://{HOST}:{node.port}", token, "GET", "/v1/keys/absent")[0]) not in (503, NO_REPLY):
            report_violation(counts, f"removed {node.name} answered {status}")
        time.sleep(1)
    node.kill()


def replace_nodes(role, directory, cleanup, generator, deadline, counts):
    first_port, (_, token) = FIRST_PORT + PORTS_PER_ROLE * ROLES.index(role), create_tenant("removal")
    domains = sorted({entry["domain"] for entry in call_admin("GET", "/status")[1]["nodes"]})
    current, removed_nodes = None, []
    while (is_running := time.monotonic() < deadline) or current:
        successor = Node(role, generator.choice(domains), directory) if is_running else None
        if successor:
            successor.start(first_port + (current is not None and current.port == first_port))
            cleanup.callback(successor.kill)
            wait_until(lambda: successor.get_status().get("state") == "up", f"the start of {successor.name}")
        if current:
            remove_node(current, generator, counts)
            probe_removed_node(current, token, counts)
            removed_nodes.append(current)
            restarted = generator.choice(removed_nodes)
            restarted.start(first_port + 2)
            probe_removed_node(restarted, token, counts)
        current = successor
        time.sleep(SERVICE_SECONDS if current else 0)


def run_worker(index, generator, deadline, counts):
    with contextlib.ExitStack() as cleanup:
        try:
            replace_nodes(ROLES[index], tempfile.mkdtemp(prefix="node-removal-"), cleanup, generator, deadline, counts)
        except TimeoutError as error:
            report_violation(counts, str(error))


if __name__ == "__main__":
    run_workers(__doc__, run_worker, len(ROLES), "storage nodes that held data")
