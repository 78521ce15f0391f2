"""Every voter loses the only table with the heads and references of 100 keys. Their puts are in a part of the logs that cannot be replayed.

`lost-keys.jsonl` must list each key that the salvage loses.
"""
from cluster import run_scenario
from salvage_cannot_name_keys import check_lost_keys

run_scenario(lambda: check_lost_keys(keeps_logs=True))
