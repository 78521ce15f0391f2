#!/usr/bin/env python3
"""wrong_replica_stops_group, which also requires that a put succeeds."""
from cluster import run_scenario
from wrong_replica_stops_group import check_scenario

if __name__ == "__main__":
    run_scenario(lambda: check_scenario(checks_writes=True))
