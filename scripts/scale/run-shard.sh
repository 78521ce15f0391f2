#!/usr/bin/env bash
# Runs HOST's shard of certkv bench against every gateway, and writes the JSON report to standard output.
#
# Usage: run-shard.sh CLUSTER_DIRECTORY GENERATOR_HOSTS_FILE HOST STATE_DIRECTORY FLAGS OF certkv bench
#
# GENERATOR_HOSTS_FILE has one host per line; the line number selects the shard. CERTKV names the binary.
set -euo pipefail

cluster_directory=${1:?missing CLUSTER_DIRECTORY} hosts_file=${2:?missing GENERATOR_HOSTS_FILE}
host=${3:?missing HOST} state_directory=${4:?missing STATE_DIRECTORY}
shift 4

shard=$(awk -v host="$host" '$1 == host { line = NR } END { if (line) print line - 1 "/" NR }' "$hosts_file")
[[ -n $shard ]] || { echo "host is '$host', expected a line of $hosts_file" >&2; exit 2; }
mkdir -p "$state_directory"

CERTKV_ENDPOINTS=$(<"$cluster_directory/endpoints")
CERTKV_ADMIN_TOKEN=$(<"$cluster_directory/admin-token")
export CERTKV_ENDPOINTS CERTKV_ADMIN_TOKEN
exec "${CERTKV:-certkv}" bench --shard "$shard" --state "$state_directory/shard.state" --json "$@"
