#!/usr/bin/env python3
"""Compares what a busy thread costs requests at 70% of saturation, by its kernel priority and its duty cycle.

Run it like a script of test/reproductions/load. The variants alternate every 2 s, and the second half of each slot counts.
"""
import os
import signal
import statistics
import subprocess
import sys

from cluster import run_scenario
from stress import MIXED_PROFILE, StressCluster, enter_network_namespace

# It works in slices of about 500 µs, as a throttled scan does, and sleeps for argv[1] seconds after each.
WORKER = """
import sys, time, zlib
data, offset, pause = memoryview(bytes(range(256)) * (1 << 18)), 0, float(sys.argv[1])
while True:
    end = time.thread_time() + 0.0005
    while time.thread_time() < end:
        zlib.adler32(data[offset:offset + 65536])
        offset = (offset + 65536) % len(data)
    if pause:
        time.sleep(pause)
"""
# name: (command prefix, pause, process count)
VARIANTS = {"none": ([], 0, 0), "normal, 5 x 7%": ([], 0.0065, 5), "batch, 5 x 7%": (["chrt", "--batch", "0"], 0.0065, 5),
            "nice 5, 5 x 12%": (["nice", "-n", "5"], 0.0035, 5), "nice 10, 5 x 12%": (["nice", "-n", "10"], 0.0035, 5),
            "nice 19, 5 x 12%": (["nice", "-n", "19"], 0.0035, 5)}


def read_cpu_seconds(workers):
    return sum(int(open(f"/proc/{worker.pid}/schedstat").read().split()[0]) for worker in workers) / 1e9


def signal_workers(workers, signal_number):
    for worker in workers:
        worker.send_signal(signal_number)


def measure_priorities():
    with StressCluster(6, 6, 1) as cluster:
        generator = cluster.start_generator(cluster.create_tokens("t", 64), key_count=20_000, value_size=256, pool_size=15_000, **MIXED_PROFILE)
        generator.preload_keys()
        rate, workers, samples = 0.7 * generator.measure_saturation(concurrency=1024), {}, {name: [] for name in VARIANTS}
        try:
            for name, (prefix, pause, count) in VARIANTS.items():
                command = ["taskset", "-c", os.environ["CERTKV_SERVER_CPUS"], *prefix, sys.executable, "-c", WORKER, str(pause)]
                workers[name] = [subprocess.Popen(command) for _ in range(count)]
                generator.run_phase("start", 1, rate=100)
                signal_workers(workers[name], signal.SIGSTOP)
            generator.run_phase("start", 1, rate=rate)
            for name in list(VARIANTS) * 7:
                before = read_cpu_seconds(workers[name])
                signal_workers(workers[name], signal.SIGCONT)
                generator.run_phase(name, 2)
                signal_workers(workers[name], signal.SIGSTOP)
                row = generator.rows[-1]
                samples[name].append(((read_cpu_seconds(workers[name]) - before) / 2, row["latencies"]["get"][2], row["latencies"]["put"][2], row["steal"]))
        finally:
            signal_workers(sum(workers.values(), []), signal.SIGKILL)
        for name, rows in samples.items():
            print("RESULT {}: cores={:.2f} get_p99_ms={:.0f} put_p99_ms={:.0f} steal={}".format(name, *map(statistics.median, zip(*rows))))
        return "measured"


enter_network_namespace()
run_scenario(measure_priorities)
