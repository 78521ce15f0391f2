#!/usr/bin/env bash
# Usage: compare-peers.sh [FLAG...]; -help lists the flags.
# Installs etcd, NATS, PostgreSQL and SeaweedFS in TOOLS_DIRECTORY, and compares this checkout with them.
# Needs Go, make, micromamba, 20 cores and 50 GB in TMPDIR. Under root, PostgreSQL runs as
# user 65534, which must be able to traverse both directories.
set -euo pipefail
repository=$(realpath "$(dirname "$0")/../..")
tools_directory=$(realpath -m "${TOOLS_DIRECTORY:-$repository/.tools/peers}")

[[ -x $tools_directory/bin/weed ]] ||
  micromamba create --yes --quiet --prefix "$tools_directory" --override-channels --channel conda-forge postgresql=18.6 seaweedfs=4.18 >&2
# conda-forge has no NATS and only etcd 3.4, so both are built at the versions in peers/go.mod.
for program in etcd=go.etcd.io/etcd/server/v3 nats-server=github.com/nats-io/nats-server/v2 peers=.; do
  CGO_ENABLED=0 go build -C "$repository/scripts/measure/peers" -o "$tools_directory/bin/${program%=*}" "${program#*=}"
done
make --silent -C "$repository" install PREFIX="$tools_directory" >&2

PATH=$tools_directory/bin:$PATH exec taskset -c "${GENERATOR_CORES:-8-19}" peers -server-cores "${SERVER_CORES:-0-7}" "$@"
