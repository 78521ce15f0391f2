#!/usr/bin/env python3
"""Runs the table "At peak traffic" of docs/performance.md, in about 25 minutes. Usage: survey_peak.py [ROW...]

It prints each row's results and verdicts, and fails if a script does. For a timeline, run the printed script itself.
"""
import os
import subprocess
import sys

SURVEYS, REPRODUCTIONS = "scripts/measure/surveys", "test/reproductions/load"
WORKLOADS = ["cached", "uncached", "put", "large-get", "large-put"]
ROWS = {
    "overload": [[f"{SURVEYS}/survey_overload.py", f"{workload}:timeout"] for workload in WORKLOADS],
    "retries": [[f"{SURVEYS}/survey_overload.py", f"{workload}:retry"] for workload in ("uncached", "put")],
    "recovery": [[f"{REPRODUCTIONS}/overload_outlasts_spike.py", *arguments] for arguments in ([], ["pause_seconds=2"])],
    "stall": [[f"{REPRODUCTIONS}/stalled_group_blocks_gateway.py", *arguments] for arguments in ([], ["majority"])],
    "slow-leader": [[f"{REPRODUCTIONS}/slow_leader_delays_all_groups.py", *arguments] for arguments in ([], ["fsync"])],
    "repair": [[f"{SURVEYS}/survey_background.py", "none", "idle", "repair"]],
    "sweeps": [[f"{SURVEYS}/survey_background.py", "expiry", "purge"]],
    "restarts": [[f"{SURVEYS}/survey_background.py", "rolling", "cold", "gateways=2"]],
    "distance": [[f"{REPRODUCTIONS}/distant_leader_limits_tenants.py"]],
}


def run_script(row, command):
    """Returns whether the script passed."""
    print(f"== {row}: {' '.join(command)}", flush=True)
    result = subprocess.run([sys.executable, "-B", *command], cwd=os.environ["CERTKV_CHECKOUT"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines = result.stdout.splitlines()
    print(*[line for line in lines[:-1] if line.startswith("RESULT")], *lines[-1:], sep="\n", flush=True)
    return result.returncode == 0


if unknown_rows := set(sys.argv[1:]) - set(ROWS):
    sys.exit(f"unknown rows={sorted(unknown_rows)}; expected some of {list(ROWS)}")
sys.exit(not all([run_script(row, command) for row in sys.argv[1:] or ROWS for command in ROWS[row]]))
