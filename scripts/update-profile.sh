#!/usr/bin/env bash
# Usage: scripts/update-profile.sh [PORT]
# Records cmd/certkv/default.pgo, which `go build` uses for profile-guided optimization, on a temporary
# local cluster. A stale profile costs only speed. Needs curl, jq and about 5 GB of disk.
set -euo pipefail
cd "$(dirname "$0")/.."
directory=$(mktemp -d)
trap 'bin/certkv cluster down --dir "$directory/cluster"; rm -rf "$directory"' EXIT
make build
bin/certkv cluster up --dir "$directory/cluster" --port "${1:-7400}" --detach >/dev/null
gateway=$(jq -r '.gateways[0]' "$directory/cluster/cluster.json")
token=$(jq -r .admin_token "$directory/cluster/cluster.json")
# record_profiles WORKLOAD RATE [BENCH_FLAG]
record_profiles() {
  jq '.key_count = 60000' "workloads/$1.json" >"$directory/workload.json"
  local bench=(bin/certkv bench --cluster-dir "$directory/cluster" --workload "$directory/workload.json" --state "$directory/$1.state")
  "${bench[@]}" --preload-only
  "${bench[@]}" --rate "$2" --warmup 1s --duration 12s "${@:3}" &
  for node in gateway-0 control-{0..5} storage-{0..1}; do
    curl --fail --silent --header "Authorization: Bearer $token" --output "$directory/$1-$2-$node.pprof" \
      "$gateway/debug/pprof/profile?seconds=12&node=$node" &
  done
  wait
}
record_profiles mixed 30000
record_profiles small 60000
record_profiles small 80000 --multiplex
record_profiles writes 20000 --multiplex
go tool pprof -proto "$directory"/*.pprof >"$directory/merged"
mv "$directory/merged" cmd/certkv/default.pgo
