#!/usr/bin/env python3
"""The client's own retry of a put must not take effect twice if its idempotency key is a space.

The first reply is lost, and another client deletes the key before the retry. A refusal of the key also passes.
CERTKV_OMIT_TRIGGER=1 uses the idempotency key "call".
"""
import http.client
import http.server
import os
import subprocess

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, require_setup, run_scenario, start_thread

IDEMPOTENCY_KEY = "call" if os.environ.get("CERTKV_OMIT_TRIGGER") == "1" else " "
PROXY_PORT = BASE_PORT + CLUSTER_PORT_COUNT


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    """Drops the reply to the first committed put, after it has deleted the key."""

    def log_message(self, *_):
        pass

    def do_PUT(self):
        upstream = http.client.HTTPConnection("127.0.0.1", BASE_PORT, timeout=30)
        upstream.request("PUT", self.path, self.rfile.read(int(self.headers["Content-Length"])), dict(self.headers))
        response = upstream.getresponse()
        if response.status == 200 and self.server.delete_status is None:
            self.server.delete_status = self.server.client.send_key_request("DELETE", "key").status
            return
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(response.read())


def check_retry():
    with Cluster() as cluster:
        proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), ProxyHandler)
        proxy.client, proxy.delete_status = cluster.client, None
        start_thread(proxy.serve_forever)
        environment = {"CERTKV_ENDPOINTS": f"http://127.0.0.1:{PROXY_PORT}", "CERTKV_TOKEN": cluster.client.token}
        exit_status = subprocess.run([cluster.binary, "put", "key", "value", "--idempotency-key", IDEMPOTENCY_KEY], env=environment,
                                     capture_output=True, timeout=60).returncode
        status = cluster.client.get_key("key").status
        description = f"{exit_status=} delete_status={proxy.delete_status} get_status={status}"
        require_setup((exit_status, proxy.delete_status) in ((0, 204), (1, None)) and status in (200, 404), description)
        assert_behavior(status == 404, f"{description}; expected get_status=404")
        return description


run_scenario(check_retry)
