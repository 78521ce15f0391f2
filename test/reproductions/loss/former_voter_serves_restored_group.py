#!/usr/bin/env python3
"""As spare_node_serves_restored_group, but the node that replaces the voter has had a replica of the group before. Takes 2 minutes."""
from cluster import run_scenario
from spare_node_serves_restored_group import check_scenario

run_scenario(lambda: check_scenario(is_former_voter=True))
