#!/usr/bin/env python3
"""A put that is repeated with the retry token of its error must not take effect twice (docs/cli.md).

The command line is paused between the commit of its put and the reply, which is lost. Another client deletes the key. The resumed
command exits with 5, and is repeated at once. It takes about 7 minutes. With CERTKV_OMIT_TRIGGER=1, the pause is 60 s, not 420 s.
"""
import os
import re
import signal
import socket
import subprocess
import time

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, require_setup, run_scenario

PAUSE_SECONDS = 60 if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else 420
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT


def forward_until_commit(listener):
    """Forwards small requests of one connection, and returns that connection without the first reply of status 200."""
    downstream, _ = listener.accept()
    with socket.create_connection(("127.0.0.1", BASE_PORT), 30) as upstream:
        while True:
            time.sleep(0.2)  # The whole message arrives.
            upstream.sendall(downstream.recv(65536))
            time.sleep(0.5)
            response = upstream.recv(65536)
            if response.startswith(b"HTTP/1.1 200"):
                return downstream
            downstream.sendall(response)


def check_repetition():
    with Cluster() as cluster, socket.create_server(("127.0.0.1", PROXY_PORT)) as listener:
        listener.settimeout(30)
        arguments = ["put", "key", "value", "--idempotency-key", "call"]
        environment = {"CERTKV_ENDPOINTS": f"http://127.0.0.1:{PROXY_PORT}", "CERTKV_TOKEN": cluster.client.token}
        process = subprocess.Popen([cluster.binary, *arguments], env=environment, start_new_session=True, stderr=subprocess.PIPE, text=True)
        try:
            with forward_until_commit(listener):
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.5)
            require_setup(cluster.client.get_key("key").status == 200, "the first put has no effect")
            cluster.run_command("delete", "key")
            time.sleep(PAUSE_SECONDS)
            process.send_signal(signal.SIGCONT)
            message, exit_status = process.communicate(timeout=60)[1], process.returncode
        finally:
            process.kill()
        require_setup(exit_status == 5, f"the first put has {exit_status=}; expected 5")
        token_arguments = re.findall(r"--retry-token=\S+", message)
        assert_behavior(token_arguments, f"the error has no retry token: {message}")
        cluster.run_command(*arguments, *token_arguments, check=False)
        status = cluster.client.get_key("key").status
        require_setup(status in (200, 404), f"the final get has {status=}")
        assert_behavior(status == 404, f"the deleted key has {status=} after an immediate repetition; expected 404")
        return "the repeated put took effect once"


run_scenario(check_repetition)
