"""HTTP requests for the soak scripts. CERTKV_ENDPOINTS and CERTKV_ADMIN_TOKEN select the cluster."""

import http.client
import json
import os
import random
import ssl
import time
import urllib.parse

ENDPOINTS = os.environ["CERTKV_ENDPOINTS"].split(",")
ADMIN_TOKEN = os.environ["CERTKV_ADMIN_TOKEN"]
TLS_CONTEXT = ssl.create_default_context()
TIMEOUT_SECONDS = 20
NO_REPLY = 0
RETRYABLE_STATUSES = (NO_REPLY, 503, 504)


def send_request(endpoint, token, method, path, body=None):
    """Returns the status, or NO_REPLY, and the decoded JSON of the reply, or None if it has no body."""
    url = urllib.parse.urlsplit(endpoint)
    if url.scheme == "https":
        connection = http.client.HTTPSConnection(url.netloc, timeout=TIMEOUT_SECONDS, context=TLS_CONTEXT)
    else:
        connection = http.client.HTTPConnection(url.netloc, timeout=TIMEOUT_SECONDS)
    headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
    try:
        connection.request(method, path, None if body is None else json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read() or "null")
    except (OSError, http.client.HTTPException):
        return NO_REPLY, None
    finally:
        connection.close()


def call_admin(method, path, body=None):
    """Repeats an admin request at random gateways until its outcome is definite."""
    while True:
        status, reply = send_request(random.choice(ENDPOINTS), ADMIN_TOKEN, method, "/v1/admin" + path, body)
        if status not in RETRYABLE_STATUSES:
            return status, reply
        time.sleep(0.2)


def create_tenant(name_prefix):
    """Returns a new tenant's name and token. A conflict means that the reply with the token was lost."""
    while True:
        name = f"{name_prefix}-{random.getrandbits(48):012x}"
        status, reply = call_admin("POST", "/tenants", {"name": name})
        if status // 100 == 2:
            return name, reply["token"]
        if status != 409:
            raise RuntimeError(f"create tenant {name}: status {status}: {reply}")
