#!/usr/bin/env python3
"""As returned_range_revives_deadline, but the gateway's clock is 10 minutes ahead while it issues the delayed attempt's deadline.

Fails if that attempt revives the key. Takes 7 minutes. CERTKV_OMIT_TRIGGER=1 omits the outage.
"""
from cluster import run_scenario
from returned_range_revives_deadline import check_scenario

run_scenario(lambda: check_scenario(gateway_offset_seconds=600))
