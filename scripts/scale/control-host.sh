#!/usr/bin/env bash
# Starts, stops, restarts or signals the nodes that create-cluster.sh assigned to HOST. Run it on that host.
#
# Usage: control-host.sh init|start|stop|restart|kill|pause|resume CLUSTER_DIRECTORY HOST DATA_DIRECTORY LOG_DIRECTORY [NODE...]
#
# Run init once, before the first start. restart handles one node at a time, and waits until it listens again.
# NODE restricts the action to those nodes. LISTEN_HOST replaces 0.0.0.0, so that several hosts can share a machine.
# CERTKV names the binary. CONTROL_FLAGS, STORAGE_FLAGS and GATEWAY_FLAGS are appended to the role's command line.
set -euo pipefail

action=${1:?missing action} cluster_directory=${2:?missing CLUSTER_DIRECTORY} host=${3:?missing HOST}
data_directory=${4:?missing DATA_DIRECTORY} log_directory=${5:?missing LOG_DIRECTORY}
shift 5
certkv=${CERTKV:-certkv}
listen_timeout_seconds=60

mapfile -t nodes < <(awk -v host="$host" '$4 == host' "$cluster_directory/nodes")
((${#nodes[@]} > 0)) || exit 0
mkdir -p "$data_directory" "$log_directory"

# Idle Go schedulers spin, so the processes of a host divide its cores between them.
export GOMAXPROCS=${GOMAXPROCS:-$((($(nproc) + ${#nodes[@]} - 1) / ${#nodes[@]}))}

# The functions below take the node from the variables name, role and port.

is_running() {
	local pid
	pid=$(cat "$log_directory/$name.pid" 2>/dev/null) && grep -qsF "/$name.json" "/proc/$pid/cmdline"
}

init_node() {
	[[ $role == control ]] || return 0
	"$certkv" control init --credentials "$cluster_directory/credentials/$name.json" \
		--data-dir "$data_directory/$name" --genesis "$cluster_directory/genesis.json" >/dev/null
}

start_node() {
	is_running && return 0
	local flags_variable=${role^^}_FLAGS flags
	read -ra flags <<<"${!flags_variable:-}"
	[[ $role == gateway ]] || flags+=(--data-dir "$data_directory/$name")
	"$certkv" "$role" --credentials "$cluster_directory/credentials/$name.json" \
		--listen "${LISTEN_HOST:-0.0.0.0}:$port" --advertise "$host:$port" "${flags[@]}" </dev/null >>"$log_directory/$name.log" 2>&1 &
	echo $! >"$log_directory/$name.pid"
}

signal_node() {
	is_running || return 0
	kill -s "$1" "$(cat "$log_directory/$name.pid")"
}

stop_node() {
	signal_node TERM
	while is_running; do sleep 0.02; done
}

kill_node() { signal_node KILL; }
pause_node() { signal_node STOP; }
resume_node() { signal_node CONT; }

restart_node() {
	stop_node
	start_node
	local deadline=$((SECONDS + listen_timeout_seconds))
	until (: <>"/dev/tcp/${LISTEN_HOST:-127.0.0.1}/$port") 2>/dev/null; do
		((SECONDS < deadline)) || { echo "$name does not listen on port $port after $listen_timeout_seconds s" >&2; return 1; }
		sleep 0.02
	done
}

actions='init|start|stop|restart|kill|pause|resume'
[[ $action =~ ^($actions)$ ]] || { echo "action is '$action', expected $actions" >&2; exit 2; }
for node in "${nodes[@]}"; do
	read -r name role _ _ port <<<"$node"
	if (($# == 0)) || [[ " $* " == *" $name "* ]]; then "${action}_node"; fi
done
