"""The response to `certkv settings --pause-collection=false` is lost after the change took effect. Another operator sees that, and pauses collection.
Fails if the first command's retry resumes it again. CERTKV_OMIT_TRIGGER=1 delivers the response late instead.
"""
import os
import socket
import subprocess
import threading

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, require_setup, run_scenario, start_thread, wait_until

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT


def forward_bytes(source, destination, release=None):
    try:
        while content := source.recv(65536):
            if release and release.wait() and HAS_TRIGGER:
                break
            destination.sendall(content)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass  # The peer has closed the connection.


def run_proxy(listener, release):
    """Holds the first connection's response until release is set."""
    while True:
        client, _ = listener.accept()
        gateway = socket.create_connection(("127.0.0.1", BASE_PORT))
        start_thread(forward_bytes, client, gateway)
        start_thread(forward_bytes, gateway, client, release)
        release = None


def is_collection_paused(cluster):
    return cluster.admin.send_request("GET", "/v1/admin/settings").parse_json()["is_collection_paused"]


def check_scenario():
    with Cluster() as cluster:
        release = threading.Event()
        start_thread(run_proxy, socket.create_server(("127.0.0.1", PROXY_PORT)), release)
        cluster.run_command("settings", "--pause-collection")
        environment = {"CERTKV_ENDPOINTS": f"http://127.0.0.1:{PROXY_PORT}", "CERTKV_ADMIN_TOKEN": cluster.admin.token}
        process = subprocess.Popen([cluster.binary, "settings", "--pause-collection=false"], env=environment, stdout=subprocess.DEVNULL)
        require_setup(wait_until(lambda: not is_collection_paused(cluster), 10), "the first attempt had no effect in 10 s")
        cluster.run_command("settings", "--pause-collection")
        require_setup(is_collection_paused(cluster), "the second pause had no effect")
        release.set()
        exit_status = process.wait(60)
        assert_behavior(is_collection_paused(cluster), f"one command resumed collection twice, and undid an acknowledged pause; exit_status={exit_status}")
        return f"collection is paused; exit_status={exit_status}"


run_scenario(check_scenario)
