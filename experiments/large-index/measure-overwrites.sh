#!/bin/sh
# Usage: measure-overwrites.sh LAYOUT_BINARY DIRECTORY FLAGS... Each FLAGS is one variant. All run at the same time, so
# that they share the machine's noise, with 4 million keys and 2 million overwrites.
set -eu
binary=$1 directory=$2
shift 2
index=0
for flags in "$@"; do
	index=$((index + 1))
	(
		# shellcheck disable=SC2086
		output=$(GOMAXPROCS=2 "$binary" -heads compact -keys 4194304 -writes 2000000 $flags -directory "$directory/$index" build overwrite)
		rm -r "${directory:?}/$index"
		echo "$flags: $(echo "$output" | tail -n 1)"
	) &
done
wait
