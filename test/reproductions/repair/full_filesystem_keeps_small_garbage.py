#!/usr/bin/env python3
"""Another program fills the ext4 filesystem of s0 except for 64 KiB. Its only segment has values of 300 bytes, of which 60% are deleted.

Fails unless s0 frees their space within 60 s. Needs root, for a loop device.
With CERTKV_OMIT_TRIGGER=1, the filesystem is not filled.
"""
from cluster import KIB, run_scenario
from full_filesystem import check_full_filesystem

run_scenario(lambda: check_full_filesystem(free_bytes=64 * KIB))
