#!/usr/bin/env bash
# Usage: compare-peers.sh HARNESS_DIRECTORY WORK_DIRECTORY SYSTEM:ROW...
# Measures each ROW on a new cluster of SYSTEM with one closed-loop generator, and prints one line for it.
# HARNESS_DIRECTORY holds start-SYSTEM.sh, stop.sh and the generator's executable, loadgen/loadgen.
# SYSTEM is certkv (set CERTKV_BINARY), etcd, garage, minio or seaweedfs-stock.
# The uniform rows read UNIFORM_MIB, by default five times the cache of a gateway. They need Go and up to 20 GB of disk.
set -euo pipefail
harness_directory=$(realpath "$1")
work_directory=$2
server_cores=${SERVER_CORES:-0-7}
generator_cores=${GENERATOR_CORES:-8-19}
duration=${DURATION:-5s}
uniform_mib=${UNIFORM_MIB:-5120}

# build_uniform_generator: builds the harness's generator with a Zipf exponent of 0, for which it has no flag.
build_uniform_generator() {
  local source_directory=$work_directory/uniform
  generator=$source_directory/loadgen
  [[ ! -x $generator ]] || return 0
  mkdir -p "$source_directory"
  cp --no-preserve=mode "$harness_directory"/loadgen/{*.go,go.mod,go.sum} "$source_directory"
  sed -i -E 's/(zipfExponent +=) [0-9.]+$/\1 0.0/' "$source_directory/workload.go"
  if ! grep -qE 'zipfExponent += 0\.0$' "$source_directory/workload.go"; then
    echo "$harness_directory/loadgen/workload.go: expected a constant zipfExponent" >&2
    exit 2
  fi
  go build -C "$source_directory" -o loadgen .
}

# select_flags SYSTEM ROW: sets generator and flags. The concurrency is the best level of the row's peer.
select_flags() {
  generator=$harness_directory/loadgen/loadgen
  [[ $2 != uniform-* ]] || build_uniform_generator
  # The unmeasured sweep brings every system's caches, the page cache included, near their steady state.
  local uniform_flags=(-workload get -sweep-duration "${WARMUP_DURATION:-40s}")
  local large_flags=(-value-size $((4 << 20)) -preload-concurrency 16)
  case $1:$2 in
    # Garage writes about 350 keys per second, so it gets a smaller data set.
    garage:get-1k | garage:uniform-1k) flags=(-workload get -key-count 4000 -concurrency 256) ;;
    minio:put-4m) flags=(-workload put -concurrency 48 "${large_flags[@]}") ;;
    *:mix) flags=(-workload mix -key-count 50000 -concurrency 1024) ;;
    *:get-1k) flags=(-workload get -key-count 100000 -concurrency 256 -preload-concurrency 1024) ;;
    *:put-1k) flags=(-workload put -concurrency 1024) ;;
    *:get-64k) flags=(-workload get -value-size 65536 -key-count 10000 -concurrency 1024) ;;
    *:put-64k) flags=(-workload put -value-size 65536 -concurrency 256) ;;
    *:put-256k) flags=(-workload put -value-size $((256 << 10)) -concurrency 128) ;;
    *:put-1m) flags=(-workload put -value-size $((1 << 20)) -concurrency 48) ;;
    *:put-25m) flags=(-workload put -value-size $((25 << 20)) -concurrency 4) ;;
    *:get-4m) flags=(-workload get -key-count 200 -concurrency 48 "${large_flags[@]}") ;;
    *:put-4m) flags=(-workload put -concurrency 16 "${large_flags[@]}") ;;
    *:uniform-1k) flags=("${uniform_flags[@]}" -key-count $((uniform_mib << 10)) -concurrency 256 -preload-concurrency 2048) ;;
    *:uniform-64k) flags=("${uniform_flags[@]}" -value-size 65536 -key-count $((uniform_mib << 4)) -concurrency 1024) ;;
    *:uniform-4m) flags=("${uniform_flags[@]}" -key-count $((uniform_mib / 4)) -concurrency 48 "${large_flags[@]}") ;;
    *)
      echo "ROW: unknown value '$2'" >&2
      exit 2
      ;;
  esac
}

measure_row() (
  IFS=- read -r program mode <<<"$1"
  "$harness_directory/start-$program.sh" "$cluster_directory" "$server_cores" ${mode:+"$mode"} >&2 || exit
  source "$cluster_directory/client.env"
  GOGC=400 taskset -c "$generator_cores" "$generator" -label "$1 $2" \
    -backend "$LOADGEN_BACKEND" -endpoints "$LOADGEN_ENDPOINTS" -put-query "${LOADGEN_PUT_QUERY:-}" \
    -pid-directory "$cluster_directory/pids" -server-cores "$server_cores" -preload-concurrency 256 \
    -sweep-duration 1s -duration "$duration" -max-put-bytes $((6000 << 20)) "${flags[@]}" |
    python3 -c '
import json, sys
for result in map(json.loads, sys.stdin):
    if result["phase"] == "final":
        print("{label}: {ops_per_server_cpu_second:.1f}/cpu-s {ops_per_second:.0f}/s p99={p99:.0f} cpu={server_cpu_seconds:.1f}"
              " in {seconds:.1f}s errors={error_count} wrong={incorrect_count}"
              .format(p99=result["latency"]["all"]["p99_ms"], **result))'
)

mkdir -p "$work_directory"
for argument in "${@:3}"; do
  IFS=: read -r system row <<<"$argument"
  select_flags "$system" "$row"
  cluster_directory=$(mktemp -d -p "$work_directory")
  measure_row "$system" "$row" 2>"$work_directory/log" || echo "$argument failed: $(tail -c 200 "$work_directory/log")"
  [[ $system != certkv ]] || "$CERTKV_BINARY" cluster down --dir "$cluster_directory/cluster" >/dev/null 2>&1
  "$harness_directory/stop.sh" "$cluster_directory"
  rm -rf "$cluster_directory"
  sync -f "$work_directory"
done
