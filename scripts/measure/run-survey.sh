#!/usr/bin/env bash
# Usage: scripts/measure/run-survey.sh peak|overload|background|faults|gray|distance|patterns|soak|handovers|scaling [ARGUMENT...]
# Runs a benchmark of surveys/ on bin/certkv or CERTKV_BINARY, in its own network namespace. Needs root and 4 idle CPUs.
# A timeline has one line per second. `good` counts successes within 1 s, and `late` the later ones. `get=A/B/C` is p50, p99 and
# the maximum in milliseconds. `cpu` is the percentage of the servers' and the generator's CPUs, and `steal` the hypervisor's.
set -euo pipefail
cd "$(dirname "$0")/../.."
export CERTKV_BINARY=${CERTKV_BINARY:-$PWD/bin/certkv} CERTKV_CHECKOUT=$PWD PYTHONPATH=$PWD/test/reproductions
exec python3 -B "scripts/measure/surveys/survey_$1.py" "${@:2}"
