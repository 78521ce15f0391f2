#!/usr/bin/env bash
# Writes a CSV row for each running node of this host every 10 s, until it is terminated. Its times ignore clock jumps.
#
# Usage: record-processes.sh DATA_DIRECTORY LOG_DIRECTORY, as given to scripts/scale/control-host.sh
#
# The columns are the host's uptime in seconds, name, pid, resident KiB, file descriptors and KiB on disk.
set -uo pipefail
data_directory=${1:?missing DATA_DIRECTORY} log_directory=${2:?missing LOG_DIRECTORY}

while sleep 10; do
	for pid_file in "$log_directory"/*.pid; do
		name=$(basename "$pid_file" .pid) pid=$(<"$pid_file")
		resident_kib=$(awk '/^VmRSS/ { print $2 }' "/proc/$pid/status" 2>/dev/null) || continue
		descriptors=("/proc/$pid/fd"/*)
		disk_kib=$(du -sk "$data_directory/$name" 2>/dev/null | cut -f1)
		echo "$(cut -d. -f1 /proc/uptime),$name,$pid,$resident_kib,${#descriptors[@]},${disk_kib:-0}"
	done
done
