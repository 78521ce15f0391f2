#!/usr/bin/env python3
"""s0 starts after a crash with a bad sector in a record of the segment that it was writing, and all keys are deleted.

Fails unless the segment is removed within 40 s. Needs root, for a loop device.
With CERTKV_OMIT_TRIGGER=1, no sector is bad.
"""
import signal

from cluster import run_scenario
from unreadable_segment import check_bad_sector

run_scenario(lambda: check_bad_sector(signal.SIGKILL, lambda file_bytes: file_bytes // 2))
