#!/bin/bash
# Usage: measure.sh BINARY options|formats. BINARY is built from this directory. It needs 7 GB in the current directory.
set -euo pipefail
binary=$1
export GOMAXPROCS=2

run_layout() { echo "$* => $("$binary" "$@" | tr '\n' ' ')"; }

# The caches are those of 133 million keys with 1,024, 256 and 64 MiB, scaled to 8 million.
measure_lookups() {
	local cache_mib
	for cache_mib in 64 16 4; do
		run_layout "$@" -cache "$cache_mib" -direct -lookups 10000 lookup
	done
	run_layout "$@" -cache 16 -lookups 50000 lookup
	run_layout "$@" -cache 64 -lookups 50000 lookup
	run_layout "$@" -cache 64 -lookups 50000 -absent lookup
}

measure_option() {
	local options=(-directory "index-$BASHPID" -references none "$@")
	"$binary" "${options[@]}" build >/dev/null
	"$binary" "${options[@]}" -writes 500000 overwrite >/dev/null
	measure_lookups "${options[@]}"
	rm -r "${options[1]}"
}

measure_open_files() {
	local options=(-directory index-tables -references none -last-filter=false -table-records 2048)
	"$binary" "${options[@]}" -cache 64 build >/dev/null
	for _ in 1 2 3; do
		run_layout "${options[@]}" -open-files 1000 -lookups 50000 lookup
		run_layout "${options[@]}" -open-files 8000 -lookups 50000 lookup
	done
	rm -r index-tables
}

measure_format() {
	local options=(-directory "index-$BASHPID" -last-filter=false "$@")
	run_layout "${options[@]}" -writes 5000000 build overwrite
	rm -r "${options[1]}"
}

if [[ $2 == options ]]; then # The variants run concurrently, so that all see the same noise.
	measure_option &
	measure_option -last-filter=false &
	measure_open_files &
	wait
	measure_option -last-filter=false -block-size 16384 &
	measure_option -last-filter=false -index-block-size 65536 &
	measure_option -last-filter=false -compression none &
else
	measure_format -heads protobuf -references keyed &
	measure_format -heads compact -references fingerprint &
	measure_format -heads compact -references tenant-fingerprint &
	wait
	measure_format -heads compact -references keyed &
	measure_format -heads compact -references keyless &
	measure_format -heads compact -references none &
fi
wait
