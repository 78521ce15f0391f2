#!/usr/bin/env python3
"""The command lines of CERTKV_33F4980_BINARY, CERTKV_77EB4B2_BINARY and CERTKV_33871786_BINARY use a current cluster, and the
current one a cluster of 33871786, as during an upgrade.

Fails if a command fails or gives a wrong value.
"""
import json
import os
import subprocess

from cluster import BASE_PORT, CLUSTER_PORT_COUNT, Cluster, assert_behavior, get_binary, map_parallel, require_setup, run_scenario

# Each command has a text that its output must contain.
COMMANDS = [
    ("put key value --ttl 1h --content-type text/plain --idempotency-key first", ""),
    ("put key later", ""),
    ("put key value --ttl 1h --content-type text/plain --idempotency-key first", ""),
    ("get key", "later"), ("head key", "5"), ("renew key --ttl 2h", ""), ("copy key copied", ""), ("get copied", "later"),
    ("import records.json", ""), ("get imported-7", "value-7"), ("import tree", ""), ("get file", "content"),
    ("list", "imported-7"), ("export exported.jsonl", ""), ("usage", ""), ("locate --tenant default key", "s0"),
    ("backup create repository", ""), ("backup verify repository", ""),
    ("delete key", ""), ("delete-prefix imported-", ""),
    ("restore repository --tenant default --into restored", ""),
    ("restore repository --tenant default --overwrite", ""), ("get imported-7", "value-7"), ("get key", "later"),
    ("delete-prefix imported-", ""), ("import exported.jsonl", ""), ("get imported-7", "value-7"),
    ("tenant create shop", ""), ("tenant list", "shop"), ("tenant delete shop", ""), ("tenant restore shop", ""),
    ("admin-token create --monitoring", ""), ("admin-token list", ""),
    ("settings --pause-collection", ""), ("settings --pause-collection=false", ""), ("reconcile", ""), ("missing", ""),
    ("maintenance start --node s0", ""), ("maintenance end --node s0", ""), ("group list", "c0"),
    ("range move --tenant default --group 3", ""), ("range list", ""), ("group add", ""), ("placement-groups double", ""),
    ("status --wait 60s", "s0"), ("status --json", "epoch_floor"), ("get copied", "later"),
]
# By release, the prefixes of the commands that it lacks, or that depend on those.
MISSING_COMMANDS = {
    "33f4980": ("renew", "copy", "get copied", "backup", "restore", "delete", "admin-token create", "settings --pause"),
    "77eb4b2": (),
    "33871786": (),
}


def list_failures(name, node_binary, command_binary, missing_commands, port):
    cluster, failures = Cluster(index_group_count=2, port=port), []
    cluster.binary = node_binary
    with cluster:
        cluster.write_file("records.json", json.dumps([{"key": f"imported-{index}", "value": f"value-{index}"} for index in range(50)]))
        os.mkdir(f"{cluster.directory}/tree")
        cluster.write_file("tree/file", "content")
        environment = {"CERTKV_ENDPOINTS": f"http://{cluster.get_address('g0')}", "CERTKV_TOKEN": cluster.client.token,
                       "CERTKV_ADMIN_TOKEN": cluster.admin.token, "XDG_CACHE_HOME": cluster.directory}
        for command, expected in COMMANDS:
            if command.startswith(missing_commands):
                continue
            result = subprocess.run([command_binary, *command.split()], env=environment, cwd=cluster.directory, stdin=subprocess.DEVNULL,
                                    capture_output=True, text=True, timeout=150)
            if result.returncode != 0 or expected not in result.stdout:
                failures.append(f"{name}: {command=} exit_status={result.returncode} stdout={result.stdout[:100]!r} stderr={result.stderr[-300:]!r}")
                print(failures[-1])
    return failures


def check_scenario():
    binaries = {commit: os.environ.get(f"CERTKV_{commit.upper()}_BINARY") for commit in MISSING_COMMANDS}
    require_setup(all(binaries.values()), f"set CERTKV_COMMIT_BINARY to a build of each of {list(binaries)}")
    cases = [(f"command line of {commit}", get_binary(), binary, MISSING_COMMANDS[commit]) for commit, binary in binaries.items()]
    cases.append(("cluster of 33871786", binaries["33871786"], get_binary(), ()))
    failures = sum(map_parallel(lambda index: list_failures(*cases[index], BASE_PORT + index * CLUSTER_PORT_COUNT), range(len(cases))), [])
    assert_behavior(not failures, f"{len(failures)} commands failed; the first is {failures[:1]}")
    return f"the commands succeeded in {len(cases)} combinations"


run_scenario(check_scenario)
