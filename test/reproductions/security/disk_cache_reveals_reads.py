#!/usr/bin/env python3
"""A get is faster after another tenant has read the same bytes, if a cache lies below the storage nodes' filesystem.

The nodes use ext4 on a loop device, and the page cache of its image stands for a hypervisor's cache. Before each timed get, the script
empties that cache, and another tenant reads the same bytes or unrelated ones. CERTKV_OMIT_TRIGGER=1 empties it after that read instead.
The scenario runs in new network and mount namespaces, and needs mkfs.ext4 and a loop device.
"""
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time

from cluster import KIB, MIB, Cluster, assert_behavior, enable_private_loopback, get_unshare_command, map_parallel, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
PROBE_COUNT, VALUE_BYTES, MAX_PROBE_SECONDS = 700, 100 * KIB, 30
# The rank-sum statistic exceeds this by chance in fewer than 1 of 10,000 runs.
MAX_Z_SCORE = 4


class LoopCluster(Cluster):
    """Keeps the storage nodes' data in mount_directory."""

    def __init__(self, mount_directory):
        super().__init__()
        self.mount_directory = mount_directory

    def get_data_directory(self, name):
        return f"{self.mount_directory}/{name}" if name in self.storage_names else super().get_data_directory(name)


def evict_image(image):
    os.fsync(image.fileno())
    os.posix_fadvise(image.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_latencies(cluster, image):
    """Returns the latencies of the gets that followed another tenant's get of the same bytes, and those of the other gets."""
    prober, victim = cluster.client, cluster.create_tenant("victim")
    is_shared = {f"key-{index}": index % 2 == 0 for index in range(PROBE_COUNT)}

    def load_key(key):
        value = os.urandom(VALUE_BYTES)
        victim.load_value(key, value if is_shared[key] else os.urandom(VALUE_BYTES))
        prober.load_value(key, value)

    map_parallel(load_key, is_shared, 16)
    cluster.clear_gateway_cache()
    require_setup(wait_until(lambda: prober.get_key("absent").status == 404, 60), "the restarted gateway serves no get")
    latencies, deadline = {True: [], False: []}, time.monotonic() + MAX_PROBE_SECONDS
    for key in random.sample(list(is_shared), PROBE_COUNT):
        evict_image(image)
        victim_status = victim.get_key(key).status
        if IS_TRIGGER_OMITTED:
            evict_image(image)
        response = prober.get_key(key)
        if victim_status == response.status == 200:
            latencies[is_shared[key]].append(response.seconds)
        if time.monotonic() > deadline and all(latencies.values()):
            break
    require_setup(all(latencies.values()), "no pair of gets succeeded")
    return latencies[True], latencies[False]


def check_scenario():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", [*get_unshare_command(), "--mount", "--propagation", "private", sys.executable, __file__, "--in-namespace"])
    enable_private_loopback()
    with tempfile.NamedTemporaryFile() as image, tempfile.TemporaryDirectory() as mount_directory:
        image.truncate(4096 * MIB)
        subprocess.run(["mkfs.ext4", "-q", image.name], check=True)
        subprocess.run(["mount", "-o", "loop", image.name, mount_directory], check=True)
        try:
            with LoopCluster(mount_directory) as cluster:
                shared, unshared = measure_latencies(cluster, image)
        finally:
            subprocess.run(["umount", "--lazy", mount_directory], check=True)
    pair_count = len(shared) * len(unshared)
    faster_fraction = sum(first < second for first in shared for second in unshared) / pair_count
    z_score = (faster_fraction - 0.5) / ((len(shared) + len(unshared) + 1) / (12 * pair_count)) ** 0.5
    description = (f"median_ms={statistics.median(shared) * 1000:.2f} for shared bytes and {statistics.median(unshared) * 1000:.2f} for others; "
                   f"the shared get is faster in {faster_fraction:.0%} of the pairs of {len(shared) + len(unshared)} probes, z_score={z_score:.1f}")
    assert_behavior(z_score <= MAX_Z_SCORE, f"{description}; expected at most {MAX_Z_SCORE}")
    return description


if __name__ == "__main__":
    run_scenario(check_scenario)
