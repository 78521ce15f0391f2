#!/usr/bin/env bash
# Runs HOST's part of one step of a run on filled stores. Run each step on all hosts, and wait for all before the next.
#
# Usage: large-run.sh CLUSTER_DIRECTORY HOST DATA_DIRECTORY OUTPUT_DIRECTORY STEP [ARGUMENT...]
#
#   create                  start the empty cluster
#   prepare WORKLOAD        create the tenants and balance the routes; writes OUTPUT_DIRECTORY/plan on the first generator
#   stop                    stop the nodes; writes OUTPUT_DIRECTORY/plan/map on the hosts of the root group
#   fill                    needs the files of both steps in CLUSTER_DIRECTORY/plan, on every host
#   start                   start the nodes that are not running
#   check                   before any load: wait until the cluster is healthy, and compare it with the plan
#   measure START RATE SECONDS [FAULT@SECOND...]
#                           send RATE requests/s from the Unix time START on; writes OUTPUT_DIRECTORY/START/
#
# The faults are crash-gateway (SIGKILL of the first gateway, which starts again after FAULT_SECONDS, by default 20),
# stall-group (SIGSTOP of a majority of one index group for FAULT_SECONDS) and lose-domain (SIGKILL of all nodes of the
# last domain, whose repair starts 120 s later). Give them in ascending order.
#
# CLUSTER_DIRECTORY is from create-cluster.sh, with a file named generators that lists the hosts of certkv bench.
# certkv, fill-cluster, run-clients, probe-network and historycheck must be in PATH.
# BENCH_FLAGS replaces "--multiplex --affinity --connections 32768".
set -euo pipefail

cluster_directory=${1:?missing CLUSTER_DIRECTORY} host=${2:?missing HOST}
data_directory=${3:?missing DATA_DIRECTORY} output_directory=${4:?missing OUTPUT_DIRECTORY} step=${5:?missing STEP}
shift 5
script_directory=$(dirname "$0") log_directory=$output_directory/logs plan_directory=$cluster_directory/plan
fault_seconds=${FAULT_SECONDS:-20} probe_port=7399
CERTKV_ENDPOINTS=$(<"$cluster_directory/endpoints")
CERTKV_ADMIN_TOKEN=$(<"$cluster_directory/admin-token")
export CERTKV_ENDPOINTS CERTKV_ADMIN_TOKEN
mkdir -p "$data_directory/nodes" "$log_directory"

is_generator() { grep -qxF "$host" "$cluster_directory/generators"; }
is_coordinator() { [[ $(head -n 1 "$cluster_directory/generators") == "$host" ]]; }
wait_until() { while (($(date +%s) < $1)); do sleep 0.05; done; }

# list_nodes COLUMN VALUE prints the names of the matching rows of the node table.
list_nodes() { awk -v column="$1" -v value="$2" '$column == value { print $1 }' "$cluster_directory/nodes"; }

# list_probes ROLE prints the probe addresses of that role's hosts.
list_probes() { awk -v role="$1" -v port=$probe_port '$2 == role { print $4 ":" port }' "$cluster_directory/nodes" | sort -u | paste -sd,; }

# Takes the hops of a get that misses the gateway's cache. A generator prints their latency every 30 s.
run_probe() {
	if is_generator; then
		while true; do
			echo "time=$(date +%s) $(probe-network -rate 100 -duration 28s "$(list_probes gateway)")"
		done
	elif [[ $(list_nodes 4 "$host") == *gateway-* ]]; then
		exec probe-network -listen :$probe_port "$(list_probes control)" "$(list_probes storage)"
	else
		exec probe-network -listen :$probe_port
	fi
}

control_nodes() {
	"$script_directory/control-host.sh" "$1" "$cluster_directory" "$host" "$data_directory/nodes" "$log_directory" "${@:2}"
}

run_create() {
	control_nodes init
	control_nodes start
}

run_prepare() {
	is_coordinator || return 0
	certkv status --wait 5m >/dev/null
	# Hosts stop and start at different times, and a changed placement would not match the filled stores.
	certkv settings --repair-delay 1h >/dev/null
	fill-cluster prepare "$output_directory/plan" "${1:?missing WORKLOAD}"
}

run_stop() {
	control_nodes stop
	fill-cluster export "$output_directory/plan" "$data_directory/nodes"
}

run_fill() { fill-cluster fill "$plan_directory" "$data_directory/nodes" "$cluster_directory/credentials"; }
run_start() { control_nodes start; }

run_check() {
	is_coordinator || return 0
	fill-cluster check "$plan_directory"
	certkv settings --repair-delay 30s >/dev/null
}

# inject_fault FAULT UNIX_TIME
inject_fault() {
	local names action undo_action=
	case $1 in
	crash-gateway) names=gateway-0 action=kill undo_action=start ;;
	stall-group) names=$stalled_names action=pause undo_action=resume ;;
	lose-domain) names=$(list_nodes 3 "$(awk '{ print $3 }' "$cluster_directory/nodes" | sort -V | tail -n 1)" | xargs) action=kill ;;
	esac
	wait_until "$2"
	echo "time=$(date +%s.%3N) fault=$1 nodes=$names"
	control_nodes "$action" "$names"
	[[ -n $undo_action ]] || return 0
	wait_until $(($2 + fault_seconds))
	control_nodes "$undo_action" "$names"
}

run_measure() {
	local start=${1:?missing START} rate=${2:?missing RATE} seconds=${3:?missing SECONDS} fault bench_flags client_pids=()
	shift 3
	for fault; do
		[[ $fault =~ ^(crash-gateway|stall-group|lose-domain)@[1-9][0-9]*$ ]] ||
			{ echo "fault is '$fault', expected crash-gateway, stall-group or lose-domain, then @ and a second" >&2; exit 2; }
	done
	((start > $(date +%s))) || { echo "START is $start, expected a time after $(date +%s)" >&2; exit 2; }
	local result_directory=$output_directory/$start recorder_log=$log_directory/recorders.log interface
	mkdir -p "$result_directory"
	interface=${INTERFACE:-$(awk '$2 == "00000000" { name = $1 } END { print name ? name : "lo" }' /proc/net/route)}
	"$script_directory/record-usage.py" "$log_directory" "$interface" >"$result_directory/usage.csv" &
	"$script_directory/record-metrics.py" "$cluster_directory" "$host" >"$result_directory/metrics.csv" 2>>"$recorder_log" &
	run_probe >"$result_directory/probe.txt" 2>>"$recorder_log" &
	trap 'jobs -p | xargs -r kill 2>/dev/null || true' EXIT
	if is_coordinator; then
		"$script_directory/record-status.py" "$cluster_directory" >"$result_directory/status.csv" 2>>"$recorder_log" &
		local duration=$((start + seconds - $(date +%s)))s
		run-clients -duration $duration >"$result_directory/clients.txt" &
		client_pids+=($!)
		historycheck -endpoints "$CERTKV_ENDPOINTS" -protocol stream -rate 200 -duration $duration >"$result_directory/history.txt" 2>&1 &
		client_pids+=($!)
	fi
	if is_generator; then
		# Requests for a stalled group must not take all of --connections, and so delay those for the others.
		read -ra bench_flags <<<"${BENCH_FLAGS:---multiplex --affinity --connections 32768}"
		"$script_directory/run-shard.sh" "$cluster_directory" "$cluster_directory/generators" "$host" "$data_directory" \
			--workload "$plan_directory/workload.json" --tokens "$plan_directory/tokens" --rate "$rate" --start-at "$start" \
			--warmup 0s --duration "${seconds}s" "${bench_flags[@]}" >"$result_directory/shard.json"
		for pid in "${client_pids[@]}"; do wait "$pid"; done
		return
	fi
	local stalled_names=
	if [[ " $* " == *" stall-group@"* && $(list_nodes 4 "$host") == *control-* ]]; then
		stalled_names=$(certkv status --json | "$script_directory/select-majority.py")
	fi
	for fault; do
		inject_fault "${fault%@*}" $((start + ${fault#*@})) >>"$result_directory/faults.txt"
	done
	wait_until $((start + seconds))
}

steps='create|prepare|stop|fill|start|check|measure'
[[ $step =~ ^($steps)$ ]] || { echo "step is '$step', expected $steps" >&2; exit 2; }
"run_$step" "$@"
