#!/usr/bin/env python3
"""Compares every tenant's listing in an idle cluster with that in a cluster restored from it with --admin-tokens."""

import argparse
import collections
import concurrent.futures
import json
import sys
import time
import urllib.parse
import urllib.request

from gateway_client import ADMIN_TOKEN, ENDPOINTS, TIMEOUT_SECONDS, report_violation

# Keys that expire within this time are ignored, because the two listings are not simultaneous.
EXPIRY_MARGIN_SECONDS = 600


def iterate_items(endpoint, path, field, headers):
    query = ""
    while query is not None:
        request = urllib.request.Request(endpoint + path + query, headers=headers | {"Authorization": "Bearer " + ADMIN_TOKEN})
        with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            page = json.load(response)
        yield from page[field]
        query = "?" + urllib.parse.urlencode({"cursor": page["cursor"]}) if page.get("cursor") else None


def list_entries(endpoint):
    """Returns the list entry of each (tenant name, key)."""

    def list_tenant(tenant):
        return [((tenant["name"], entry["key"]), entry) for entry in iterate_items(endpoint, "/v1/keys", "keys", {"X-Tenant-Id": str(tenant["id"])})]

    tenants = [tenant for tenant in iterate_items(endpoint, "/v1/admin/tenants", "tenants", {}) if tenant["state"] == "active"]
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        return dict(item for items in pool.map(list_tenant, tenants) for item in items)


def is_restored(original, restored):
    """A restore raises the version, and may round the expiry up."""
    if not original or not restored or int(restored["version"]) <= int(original["version"]):
        return False
    has_same_fields = all(original.get(field) == restored.get(field) for field in ("hash", "size", "metadata", "content_type"))
    return has_same_fields and 0 <= (restored["expires_at"] or 0) - (original["expires_at"] or 0) <= 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("restored_endpoint")
    restored_entries, original_entries = list_entries(parser.parse_args().restored_endpoint), list_entries(ENDPOINTS[0])
    counts, min_expiry = collections.Counter(), time.time() + EXPIRY_MARGIN_SECONDS
    for name in original_entries.keys() | restored_entries.keys():
        original, restored = original_entries.get(name), restored_entries.get(name)
        if ((original or restored)["expires_at"] or min_expiry) >= min_expiry:
            counts["compared"] += 1
            if not is_restored(original, restored):
                report_violation(counts, f"{name} is {restored}, expected {original}")
    print(dict(counts))
    sys.exit(counts["violations"] > 0 or counts["compared"] == 0)


if __name__ == "__main__":
    main()
