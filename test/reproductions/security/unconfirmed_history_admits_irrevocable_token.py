#!/usr/bin/env python3
"""As unconfirmed_history_blocks_admin_revocation, but the token that cannot be revoked pauses collection."""
from cluster import run_scenario
from unconfirmed_history_blocks_admin_revocation import check_scenario

run_scenario(lambda: check_scenario({"is_collection_paused": True}))
