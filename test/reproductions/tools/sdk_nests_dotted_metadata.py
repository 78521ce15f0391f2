#!/usr/bin/env python3
"""cloudflare-go puts a key whose metadata has a name with a dot. Fails if the put is acknowledged with other metadata."""
from cluster import run_scenario
from sdk_metadata_shape import check_scenario

if __name__ == "__main__":
    run_scenario(lambda: check_scenario({"file.name": "a"}))
