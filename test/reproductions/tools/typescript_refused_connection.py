#!/usr/bin/env python3
"""New TypeScript clients call copy, putByHash and renewExpiry without a source, while one of their two gateways is stopped.

Fails unless every call gives null. With CERTKV_OMIT_TRIGGER=1 both gateways run.
Needs node, and `npm ci` in clients/typescript of CERTKV_CHECKOUT.
"""
import json
import os
import subprocess

from cluster import Cluster, assert_behavior, require_setup, run_scenario

HAS_TRIGGER = os.environ.get("CERTKV_OMIT_TRIGGER") != "1"
PROGRAM = """
const [modulePath, token, ...endpoints] = process.argv.slice(2);
const { Client } = await import(modulePath);
const calls = [(client) => client.copy("absent", "key"), (client) => client.putByHash("key", "ab".repeat(32)),
               (client) => client.renewExpiry("absent", { ttlSeconds: 60 })];
const resultCounts = {};
for (let index = 0; index < 60; index++) {
  const result = await calls[index % calls.length](new Client({ endpoints, token })).catch((error) => error.name);
  resultCounts[result] = (resultCounts[result] ?? 0) + 1;
}
console.log(JSON.stringify(resultCounts));
"""


def check_scenario():
    module_path = os.path.abspath(os.path.join(os.environ["CERTKV_CHECKOUT"], "clients/typescript/dist/src/index.js"))
    build = subprocess.run(["npm", "run", "build"], cwd=os.path.join(os.environ["CERTKV_CHECKOUT"], "clients/typescript"), capture_output=True, text=True)
    require_setup(build.returncode == 0, f"the build of the TypeScript client failed: {build.stdout}{build.stderr}")
    with Cluster(gateway_count=2) as cluster:
        cluster.write_file("program.mjs", PROGRAM)
        if HAS_TRIGGER:
            cluster.stop_nodes("g1")
        endpoints = [f"http://{cluster.get_address(name)}" for name in cluster.gateway_names]
        result_counts = json.loads(subprocess.check_output(["node", f"{cluster.directory}/program.mjs", module_path, cluster.client.token, *endpoints]))
        command = [cluster.binary, "copy", "absent", "key", "--token-file", "token", "--endpoints", ",".join(endpoints)]
        exit_statuses = {subprocess.run(command, cwd=cluster.directory, capture_output=True).returncode for _ in range(20)}
        require_setup(exit_statuses == {3}, f"the Go client has exit_statuses={exit_statuses}; expected 3")
        assert_behavior(set(result_counts) == {"null"}, f"result_counts={result_counts}; expected only null, as the Go client reports an absent source")
        return "every call gave null"


if __name__ == "__main__":
    run_scenario(check_scenario)
