#!/usr/bin/env bash
# Creates the credentials, the genesis and the node table of a cluster. Copy CLUSTER_DIRECTORY to every host afterwards.
#
# Usage: create-cluster.sh INVENTORY CLUSTER_DIRECTORY FIRST_PORT [FLAGS OF certkv init]
#
# Each line of INVENTORY is "ROLE HOST DOMAIN PROCESS_COUNT". A host's processes listen on consecutive ports from
# FIRST_PORT. CERTKV names the binary.
set -euo pipefail

inventory=${1:?missing INVENTORY} cluster_directory=${2:?missing CLUSTER_DIRECTORY} first_port=${3:?missing FIRST_PORT}
shift 3
certkv=${CERTKV:-certkv}

nodes=$(awk -v first_port="$first_port" 'NF && !/^#/ {
	for (i = 0; i < $4; i++) print $1 "-" node_counts[$1]++, $1, $3, $2, first_port + port_counts[$2]++
}' "$inventory")

mapfile -t control_nodes < <(awk '$2 == "control" { print $1 "," $3 "," $4 ":" $5 }' <<<"$nodes")
storage_count=$(awk '$2 == "storage"' <<<"$nodes" | wc -l)
"$certkv" init --dir "$cluster_directory" --storage-nodes "$storage_count" "$@" "${control_nodes[@]}" >/dev/null

for role in storage gateway; do
	mapfile -t role_nodes < <(awk -v role="$role" '$2 == role { print $1 "," $3 }' <<<"$nodes")
	"$certkv" credentials issue --dir "$cluster_directory" --role "$role" "${role_nodes[@]}" >/dev/null
done

# The columns are NAME ROLE DOMAIN HOST PORT.
echo "$nodes" >"$cluster_directory/nodes"
awk '$2 == "gateway" { print "http://" $4 ":" $5 }' <<<"$nodes" | paste -sd, >"$cluster_directory/endpoints"
