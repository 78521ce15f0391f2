#!/usr/bin/env python3
"""Reads `certkv status --json`, and prints a majority of the voters of an index group.

Of all such majorities, it prints one that leaves the root group a majority if it can, and stalls the fewest other groups.
"""

import itertools
import json
import sys


def main():
    groups = json.load(sys.stdin)["groups"]

    def list_stalled_groups(nodes):
        return [group for group in groups if 2 * len(set(group["voters"]) - set(nodes)) <= len(group["voters"])]

    def compute_cost(nodes):
        stalled_groups = list_stalled_groups(nodes)
        return any(group["kind"] == "root" for group in stalled_groups), len(stalled_groups), nodes

    voter_lists = [sorted(group["voters"]) for group in groups if group["kind"] != "root"]
    majority = min((nodes for voters in voter_lists for nodes in itertools.combinations(voters, len(voters) // 2 + 1)), key=compute_cost)
    print("stalled_group_ids:", *(group["id"] for group in list_stalled_groups(majority)), file=sys.stderr)
    print(*majority)


if __name__ == "__main__":
    main()
