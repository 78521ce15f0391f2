#!/bin/bash
# Usage: measure-migration.sh OLD_BINARY NEW_BINARY DIRECTORY. It fills a cluster with release 33871786, and measures the
# new release during the migration and after it. A SIGKILL of all control nodes interrupts the migration.
# SERVER_CORES and CLIENT_CORES are lists for taskset.
set -euo pipefail
old_binary=$1 new_binary=$2
export CERTKV_CLUSTER_DIR=$3
workload=$3.json
sed 's/"key_count": 300000/"key_count": 150000/; s/"tenant_count": 4000/"tenant_count": 200/' "$(dirname "$0")/workload.json" >"$workload"
trap '"$new_binary" cluster down; rm -r "$CERTKV_CLUSTER_DIR" "$workload"' EXIT

start_cluster() { taskset -c "$SERVER_CORES" "$1" cluster up --detach "${@:2}" >/dev/null; }

run_bench() {
	taskset -c "$CLIENT_CORES" "$1" bench --cluster-dir "$CERTKV_CLUSTER_DIR" --workload "$workload" --state "$CERTKV_CLUSTER_DIR/bench.state" "${@:2}"
}

get_progress() { "$new_binary" status | grep 'index migration'; }

measure_requests() {
	echo "== $1: $(get_progress); $(grep '^cpu ' /proc/stat)"
	run_bench "$new_binary" --rate 4000 --duration 8s --warmup 2s --verify-keys 2000 2>&1 | grep -E 'small |control|generator|wrong answers'
}

start_cluster "$old_binary" --index-groups 1 --domains 3 --control-nodes 3 --storage-nodes 3
run_bench "$old_binary" --preload-only >/dev/null
"$old_binary" cluster down
start_cluster "$new_binary"
for _ in 1 2 3; do measure_requests during; done
python3 -c 'import json, sys; print(*(node["pid"] for node in json.load(sys.stdin)["nodes"] if node["role"] == "control"))' \
	<"$CERTKV_CLUSTER_DIR/cluster.json" | xargs kill -KILL
sleep 1
start_cluster "$new_binary"
measure_requests "during, after the crash"
while get_progress >/dev/null; do sleep 1; done
for _ in 1 2 3; do measure_requests after; done
