#!/usr/bin/env python3
"""removed_replica_blocks_restored_group with 5 voters, which elect a leader without c0.

Fails unless the cluster becomes healthy. With --without-spare, no other node can take the replicas of c0.
"""
import sys

from cluster import run_scenario
from removed_replica_blocks_restored_group import check_scenario

if __name__ == "__main__":
    run_scenario(lambda: check_scenario(domain_count=5, starts_spare="--without-spare" not in sys.argv))
