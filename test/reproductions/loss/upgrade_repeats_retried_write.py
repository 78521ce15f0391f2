#!/usr/bin/env python3
"""A cluster of CERTKV_33871786_BINARY is upgraded one step at a time. Before each step, every kind of write takes effect through each
gateway with an Idempotency-Key, and its key is then overwritten. After each of the next steps, it is repeated through both gateways.

Fails if a repetition has another result or an effect, if a different write under the same key is accepted, if a head changes, or if a scrub
finds that replicas differ. Control nodes are upgraded first, or gateways with --gateways-first.
"""
import glob
import os
import sys
import time
from dataclasses import dataclass

from cluster import KIB, Client, Cluster, assert_behavior, get_binary, map_parallel, require_setup, run_scenario, wait_until

MAX_RETRY_AGE_SECONDS = 50  # A result is kept for 60 s.
HEAD_FIELDS = ("ETag", "Content-Type", "X-Metadata", "X-Content-Hash", "X-Expires-At")
ATTRIBUTES = {"Content-Type": "text/plain; charset=utf-8", "X-Metadata": '{"a": [1, "\\u00e9"]}'}


@dataclass
class Write:
    key: str
    request: tuple  # method, path, body and headers
    result: tuple
    start_time: float


def list_requests(client, key, source_hash, version):
    """Returns one write of each kind by its name. Each expects that the key has this version."""
    path, workers_path, expiry = f"/v1/keys/{key}", f"{client.namespace_path}/values/{key}", int(time.time()) + 7200
    return {
        "put": ("PUT", path, "value", {}),
        "empty": ("PUT", path, "", {"X-Metadata": "null"}),
        "large": ("PUT", path, "x" * 300 * KIB, ATTRIBUTES),
        "ttl": ("PUT", path + "?ttl=3600", "value", ATTRIBUTES),
        "expires_at": ("PUT", f"{path}?expires_at={expiry}", "value", {}),
        "if_match": ("PUT", path, "value", {"If-Match": f'"1", {version}'}),
        "if_present": ("PUT", path, "value", {"If-Match": "*"}),
        "failed_condition": ("PUT", path, "value", {"If-None-Match": "*"}),
        "if_none_match": ("PUT", path, "value", {"If-None-Match": '"1"'}),
        "delete": ("DELETE", path, None, {}),
        "conditional_delete": ("DELETE", path, None, {"If-Match": version}),
        "renewal": ("PATCH", path + "?ttl=3600", None, {}),
        "conditional_renewal": ("PATCH", f"{path}?expires_at={expiry}", None, {"If-Match": version}),
        "absent_renewal": ("PATCH", path + "?ttl=3600", None, {}),
        "copy": ("POST", path + "?from_key=source", None, {}),
        "copy_with_attributes": ("POST", path + "?from_key=source&ttl=3600", None, ATTRIBUTES),
        "copy_onto_itself": ("POST", f"{path}?from_key={key}", None, ATTRIBUTES),
        "absent_source": ("POST", f"{path}?from_key=absent", None, {}),
        "by_hash": ("POST", f"{path}?from_hash={source_hash}", None, ATTRIBUTES),
        "workers_put": ("PUT", workers_path + "?expiration_ttl=3600", "value", {}),
        "workers_delete": ("DELETE", workers_path, None, {}),
    }


def send_until_answered(client, request):
    for _ in range(30):
        response = client.send_request(*request)
        if response.status not in (0, 503, 504):
            break
        time.sleep(0.3)
    return response


def get_result(client, request):
    response = send_until_answered(client, request)
    return response.status, response.headers.get("X-Certkv-Error") or response.body


def get_head(client, key):
    response = send_until_answered(client, ("GET", f"/v1/keys/{key}"))
    return response.status, hash(response.body), *(response.headers.get(name) for name in HEAD_FIELDS)


def make_writes(client, prefix):
    """Returns each kind of write twice: one keeps its head, and the other is overwritten."""
    source_hash = get_head(client, "source")[2 + HEAD_FIELDS.index("X-Content-Hash")]

    def make_write(case):
        kind, is_overwritten = case
        key, version = f"{prefix}-{kind}-{is_overwritten}", ""
        if kind != "absent_renewal":
            client.load_value(key, "initial")
            version = get_head(client, key)[2]
        method, path, body, headers = list_requests(client, key, source_hash, version)[kind]
        request, start_time = (method, path, body, {"Idempotency-Key": key, **headers}), time.monotonic()
        result = get_result(client, request)
        require_setup(result[0] in (200, 204, 404, 412), f"the write of {key=} has {result=}")
        if is_overwritten:
            client.load_value(key, "later")
        return Write(key, request, result, start_time)

    return map_parallel(make_write, [(kind, flag) for kind in list_requests(client, "", "", "") for flag in (False, True)], 8)


def check_repetitions(client, writes, description):
    def check_write(write):
        result = get_result(client, write.request)
        assert_behavior(result == write.result, f"{description}: the repetition for key={write.key} has {result=}; expected {write.result}")
        if result[0] != 404:
            result = get_result(client, ("PUT", f"/v1/keys/{write.key}", "different", {"Idempotency-Key": write.key}))
            assert_behavior(result[0] == 422, f"{description}: a different write of key={write.key} has {result=}; expected 422")

    recent_writes = [write for write in writes if time.monotonic() - write.start_time < MAX_RETRY_AGE_SECONDS]
    map_parallel(check_write, recent_writes, 8)
    return len(recent_writes)


def check_scenario():
    require_setup(os.environ.get("CERTKV_33871786_BINARY"), "set CERTKV_33871786_BINARY to a build of 33871786")
    cluster = Cluster(gateway_count=2, index_group_count=2)
    cluster.binary = os.environ["CERTKV_33871786_BINARY"]
    steps = [["c0"], ["c1"], ["c2"], cluster.storage_names, ["g0"], ["g1"]]
    if "--gateways-first" in sys.argv:
        steps.reverse()
    with cluster:
        clients = [cluster.client, Client(cluster.port + 1, cluster.client.token, "default")]
        cluster.client.load_value("source", "source value", ATTRIBUTES)
        cluster.binary, writes, heads, repetition_count = get_binary(), [], {}, 0
        for index, names in enumerate([*steps, []]):
            added_writes = [write for client in clients for write in make_writes(client, f"step{index}-port{client.port}")]
            heads.update(map_parallel(lambda write: (write.key, get_head(clients[0], write.key)), added_writes, 8))
            writes += added_writes
            cluster.kill_nodes(*names)
            cluster.start_nodes(*names)
            cluster.require_healthy()
            if index == len(steps) - 1:
                require_setup(wait_until(lambda: cluster.get_status().get("feature_level", 0) > 2, 30), "the feature level did not rise in 30 s")
            require_setup(wait_until(lambda: cluster.move_tenant("default", 2 + index % 2, check=False), 20), "the range did not move")
            for client in clients:
                description = f"after the upgrade of {names}, at port={client.port}"
                repetition_count += check_repetitions(client, writes, description)
                for key, head in zip(heads, map_parallel(lambda key, client=client: get_head(client, key), heads, 8)):
                    assert_behavior(head == heads[key], f"{description}: {key=} has {head=}; expected {heads[key]}")
            cluster.run_reconciliation()  # It also scrubs the replicas.
            time.sleep(3)
            damaged_paths = glob.glob(f"{cluster.directory}/data/c*/replicas/damaged/*")
            assert_behavior(not damaged_paths, f"after the upgrade of {names}, a scrub set aside {damaged_paths}")
        require_setup(repetition_count >= 2 * len(writes), f"only {repetition_count} repetitions were within the retention")
        return f"{repetition_count} repetitions of {len(writes)} writes had their first results"


run_scenario(check_scenario)
