#!/usr/bin/env python3
"""Creates, fills, deletes and restores tenants under reused names. Checks that a deleted tenant's token and keys never return.

It fails unless it sees a purge, so set tenant_retention to about 30 s.
"""

import collections
import time

from gateway_client import (
    ENDPOINTS, NO_REPLY, RETRYABLE_STATUSES, UNKNOWN_OUTCOME_STATUSES, call_admin, get_namespace_path, list_index_group_ids, report_violation, run_workers,
    send_request, send_until_answered,
)

WORKER_COUNT = 12
KEYS_PER_TENANT = 6
PROBES_PER_TENANT = 12
MAX_REVOCATION_SECONDS = 5
Tenant = collections.namedtuple("Tenant", "name id token")


class DeletionCheck:
    """An admin request of unknown outcome may take effect later, on another tenant of the same name, so it ends the use of that name."""

    def __init__(self, generator, counts):
        self.generator, self.counts = generator, counts
        self.name, self.deletion_times, self.purged_ids = None, {}, set()

    def expect(self, condition, message):
        if not condition:
            report_violation(self.counts, message)

    def change_tenant(self, method, path, body=None):
        status, reply = call_admin(method, path, body, retried_statuses=(503,))
        if status in UNKNOWN_OUTCOME_STATUSES:
            self.name = None
        return status, reply

    def create_tenant(self):
        while True:
            name = self.name = self.name or f"deletion-{self.generator.getrandbits(48):012x}"
            status, reply = self.change_tenant("POST", "/tenants", {"name": name})
            if status == 201:
                return Tenant(name, call_admin("GET", "/tenants/" + name)[1]["id"], reply["token"])
            self.expect(status in UNKNOWN_OUTCOME_STATUSES, f"creation of {name} got {status}: {reply}")
            self.name = None

    def check_keys(self, tenant, token, expected_keys):
        status, reply = send_until_answered(token, "GET", "/v1/keys")
        keys = [entry["key"] for entry in reply["keys"]] if status == 200 else None
        self.expect(keys == expected_keys, f"list of {tenant.name} ({tenant.id}) got {status} and {keys}, expected {expected_keys}")
        for key in keys or ():
            result = send_until_answered(token, "GET", "/v1/keys/" + key)
            self.expect(result == (200, tenant.id + key), f"get of {tenant.name}/{key} returned {result}, expected {tenant.id + key}")

    def fill_tenant(self, tenant):
        keys = [f"key-{index}" for index in range(KEYS_PER_TENANT)]
        for key in keys:
            status, _ = send_until_answered(tenant.token, "PUT", "/v1/keys/" + key, tenant.id + key)
            self.expect(status == 200, f"put of {tenant.name}/{key} got {status}")
        if self.generator.random() < 0.1:
            move = {"tenant": tenant.name, "start": keys[2], "end": keys[4], "group_id": self.generator.choice(list_index_group_ids())}
            self.counts[f"move {call_admin('POST', '/ranges/move', move)[0]}"] += 1
        return keys

    def delete_tenant(self, tenant):
        while (status := self.change_tenant("DELETE", "/tenants/" + tenant.name)[0]) in RETRYABLE_STATUSES:
            time.sleep(0.2)
        self.counts[f"delete {status}"] += 1
        self.expect(status == 200 or status == 404 and not self.name, f"deletion of {tenant.name} got {status}")

    def restore_tenant(self, tenant, keys):
        """Returns False if the outcome is unknown. A refusal means that the purge has begun."""
        status, _ = self.change_tenant("POST", f"/tenants/{tenant.id}/restore")
        self.counts[f"restore {status}"] += 1
        if status == 200:
            self.check_keys(tenant, call_admin("POST", f"/tenants/{tenant.name}/tokens", {})[1]["token"], keys)
        if status in (200, *UNKNOWN_OUTCOME_STATUSES):
            self.delete_tenant(tenant)
        return status not in UNKNOWN_OUTCOME_STATUSES

    def probe_tokens(self):
        tenants = [tenant for tenant, deleted_at in self.deletion_times.items() if time.monotonic() - deleted_at >= MAX_REVOCATION_SECONDS]
        for _ in range(PROBES_PER_TENANT if tenants else 0):
            tenant, endpoint = self.generator.choice(self.generator.choice((tenants, tenants[-20:]))), self.generator.choice(ENDPOINTS)
            prefix = self.generator.choice(("/v1/keys", get_namespace_path(tenant.name) + "/values"))
            method, body = self.generator.choice((("GET", None), ("PUT", "written after the deletion")))
            status, _ = send_request(endpoint, tenant.token, method, prefix + "/key-0", body)
            self.counts[f"probe of a {'purged' if tenant.id in self.purged_ids else 'deleted'} tenant {status}"] += 1
            self.expect(status in (401, 503, NO_REPLY), f"{method} at {endpoint} with the token of deleted {tenant.name} ({tenant.id}) got {status}")

    def check_purges(self):
        states = {tenant["id"]: tenant["state"] for tenant in call_admin("GET", "/tenants")[1]["tenants"]}
        for tenant in self.deletion_times:
            expected_states = (None,) if tenant.id in self.purged_ids else (None, "deleted")
            self.expect(states.get(tenant.id) in expected_states, f"{tenant.name} ({tenant.id}) is {states.get(tenant.id)}, expected {expected_states}")
            if tenant.id not in states and tenant.id not in self.purged_ids:
                self.purged_ids.add(tenant.id)
                self.counts["purges"] += 1
        if self.purged_ids:
            tenant_id = self.generator.choice(sorted(self.purged_ids))
            status, _ = call_admin("POST", f"/tenants/{tenant_id}/restore")
            self.expect(status in (404, 409), f"restoration of purged tenant {tenant_id} got {status}")


def run_worker(_, generator, deadline, counts):
    check = DeletionCheck(generator, counts)
    while time.monotonic() < deadline:
        tenant = check.create_tenant()
        check.check_keys(tenant, tenant.token, [])
        keys = check.fill_tenant(tenant)
        check.delete_tenant(tenant)
        is_restored = check.name and generator.random() < 0.2
        if not is_restored or check.restore_tenant(tenant, keys):
            check.deletion_times[tenant] = time.monotonic()
        check.probe_tokens()
        if generator.random() < 0.2:
            check.check_purges()
        time.sleep(1)


if __name__ == "__main__":
    run_workers(__doc__, run_worker, WORKER_COUNT, "probe of a purged tenant 401")
