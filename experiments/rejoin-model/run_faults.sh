#!/bin/sh
# Usage: run_faults.sh PARTITION_RUN_COUNT PHASE_RUN_COUNT FLAG... Runs both schedulers with term blocks and the flags.
partition_run_count=$1 phase_run_count=$2
shift 2
for voter_count in 5 3; do
  for membership in true false; do
    ./model -block 16 -voters "$voter_count" -membership="$membership" -verbose "$@" -runs "$phase_run_count" -phases
    ./model -block 16 -voters "$voter_count" -membership="$membership" -verbose "$@" -runs "$partition_run_count"
  done
done
