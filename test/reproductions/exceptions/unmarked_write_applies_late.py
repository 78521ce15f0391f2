"""A proxy delays a put that has no deadline. Its client times out, repeats the put and deletes the key. Correct: the key stays absent."""
import socket

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, require_setup, run_scenario


def check_delayed_put():
    with Cluster() as cluster, socket.create_server(("127.0.0.1", BASE_PORT + CLUSTER_PORT_COUNT)) as proxy:
        client = cluster.client
        with socket.create_connection(proxy.getsockname()) as abandoned:
            abandoned.sendall(f"PUT /v1/keys/key HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {client.token}\r\nContent-Length: 5\r\n\r\nvalue".encode())
        client.load_value("key", "value")
        require_setup(client.send_key_request("DELETE", "key").status == 204, "the delete failed")
        with proxy.accept()[0] as downstream, socket.create_connection(("127.0.0.1", cluster.port)) as upstream:
            upstream.sendall(downstream.makefile("rb").read())
            upstream.recv(4096)
        status = client.get_key("key").status
        assert_behavior(status == 404, f"after the delayed put, the deleted key has status={status}; expected 404")
        return "the key stays absent"


run_scenario(check_delayed_put)
