#!/usr/bin/env python3
"""A gateway is killed just after it has served a tenant's gets, and has no runtime directory, as after a crash of its machine.

Fails if the tenant's total lacks some of them 30 s later. With CERTKV_OMIT_TRIGGER=1, the gateway keeps running.
"""
import os

from cluster import run_scenario
from killed_gateway_loses_request_counts import check_read_count

os.environ.pop("RUNTIME_DIRECTORY", None)
run_scenario(check_read_count)
