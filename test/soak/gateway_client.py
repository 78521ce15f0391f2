"""HTTP requests and reports for the soak scripts. CERTKV_ENDPOINTS and CERTKV_ADMIN_TOKEN select the cluster."""

import argparse
import collections
import concurrent.futures
import http.client
import json
import os
import random
import ssl
import sys
import time
import urllib.parse

ENDPOINTS = os.environ["CERTKV_ENDPOINTS"].split(",")
ADMIN_TOKEN = os.environ["CERTKV_ADMIN_TOKEN"]
TLS_CONTEXT = ssl.create_default_context()
TIMEOUT_SECONDS = 20
# From the end of a request to the start of its reply.
MAX_REPLY_SECONDS = 10
NO_REPLY = 0
RETRYABLE_STATUSES = (NO_REPLY, 503, 504)
UNKNOWN_OUTCOME_STATUSES = (NO_REPLY, 504)
CONTENT_TYPE = "application/json"
PUT_FORMS = ("native", "workers", "bulk")


def create_connection(endpoint):
    url = urllib.parse.urlsplit(endpoint)
    if url.scheme == "https":
        return http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_SECONDS, context=TLS_CONTEXT)
    return http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_SECONDS)


def send_request(endpoint, token, method, path, body=None):
    """Returns the status, or NO_REPLY, and the decoded JSON of the reply, or None if it has no body."""
    connection = create_connection(endpoint)
    headers = {"Authorization": "Bearer " + token, "Content-Type": CONTENT_TYPE}
    try:
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read() or "null")
    except (OSError, http.client.HTTPException):
        return NO_REPLY, None
    finally:
        connection.close()


def send_until_answered(token, method, path, body=None, retried_statuses=RETRYABLE_STATUSES):
    """Repeats a request at random gateways until its status is not in retried_statuses."""
    while True:
        status, reply = send_request(random.choice(ENDPOINTS), token, method, path, body)
        if status not in retried_statuses:
            return status, reply
        time.sleep(0.2)


def call_admin(method, path, body=None, retried_statuses=RETRYABLE_STATUSES):
    return send_until_answered(ADMIN_TOKEN, method, "/v1/admin" + path, body, retried_statuses)


def list_index_group_ids():
    return [group["id"] for group in call_admin("GET", "/status")[1]["groups"] if group["kind"] == "index"]


def create_tenant(name_prefix):
    """Returns a new tenant's name and token. A conflict means that the reply with the token was lost."""
    while True:
        name = f"{name_prefix}-{random.getrandbits(48):012x}"
        status, reply = call_admin("POST", "/tenants", {"name": name})
        if status // 100 == 2:
            return name, reply["token"]
        if status != 409:
            raise RuntimeError(f"create tenant {name}: status {status}: {reply}")


def create_limited_tenant(name_prefix, limits):
    """Returns a new tenant's name, and a token that is newer than its limits, so that a gateway that accepts it has them."""
    name, _ = create_tenant(name_prefix)
    call_admin("PATCH", f"/tenants/{name}", limits)
    return name, call_admin("POST", f"/tenants/{name}/tokens", {})[1]["token"]


def get_namespace_path(tenant_name):
    return "/client/v4/accounts/soak/storage/kv/namespaces/" + tenant_name


def put_text(endpoint, tenant_name, token, form, key, text, expires_at=None):
    """Stores text as a JSON string through one of PUT_FORMS, and returns the status."""
    if form == "bulk":
        item = {"key": key, "value": json.dumps(text)} | ({"expiration": expires_at} if expires_at else {})
        return send_request(endpoint, token, "PUT", get_namespace_path(tenant_name) + "/bulk", [item])[0]
    prefix, parameter = ("/v1/keys", "expires_at") if form == "native" else (get_namespace_path(tenant_name) + "/values", "expiration")
    return send_request(endpoint, token, "PUT", f"{prefix}/{key}" + (f"?{parameter}={expires_at}" if expires_at else ""), text)[0]


def report_violation(counts, message):
    counts["violations"] += 1
    print(time.strftime("%T"), "VIOLATED", message, flush=True)


def run_workers(description, run_worker, worker_count, required_count_name):
    """Calls run_worker(index, generator, deadline, counts) in worker_count threads, and prints the sum of their counts.

    It exits with 1 after a violation, or if nothing was counted under required_count_name.
    """
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("duration_seconds", type=int)
    parser.add_argument("seed", type=int)
    arguments = parser.parse_args()
    deadline = time.monotonic() + arguments.duration_seconds

    def collect_counts(index):
        counts = collections.Counter()
        run_worker(index, random.Random(f"{arguments.seed}-{index}"), deadline, counts)
        return counts

    with concurrent.futures.ThreadPoolExecutor(worker_count) as pool:
        totals = sum(pool.map(collect_counts, range(worker_count)), collections.Counter())
    print(dict(sorted(totals.items())))
    sys.exit(totals["violations"] > 0 or totals[required_count_name] == 0)
