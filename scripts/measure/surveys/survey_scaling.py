#!/usr/bin/env python3
"""Measures one gateway's saturation with cached gets on 1, 2, 4 and more cores, over HTTP and over streams.

Usage: survey_scaling.py [SECONDS]

The gateway gets up to half of this process's CPUs, the other nodes a sixth, and the generators the rest. Each RESULT line
shows how busy all three were, because a row says nothing about the gateway if another is saturated.
"""
import os
import sys

from cluster import run_scenario
from stress import StressCluster, enter_network_namespace, read_busy_ticks

GENERATOR_COUNT = 4
CONCURRENCY_PER_CORE = 512


def divide_cpus():
    cpus = list(map(str, sorted(os.sched_getaffinity(0))))
    gateway_count = 1 << ((len(cpus) // 2).bit_length() - 1)
    server_end = gateway_count + max(len(cpus) // 6, 1)
    os.environ.update(CERTKV_GATEWAY_CPUS=",".join(cpus[:gateway_count]), CERTKV_SERVER_CPUS=",".join(cpus[gateway_count:server_end]),
                      CERTKV_GENERATOR_CPUS=",".join(cpus[server_end:]))


def measure_rate(cluster, tokens, core_count, uses_stream, seconds):
    cpu_lists = [cluster.node_cpus["g"], os.environ["CERTKV_SERVER_CPUS"], os.environ["CERTKV_GENERATOR_CPUS"]]
    generators = [cluster.start_generator(tokens, key_count=2000, uses_stream=uses_stream) for _ in range(GENERATOR_COUNT)]
    for generator in generators:
        generator.set_profile(concurrency=CONCURRENCY_PER_CORE * core_count // GENERATOR_COUNT)
    generators[0].run_phase("", 2)
    before = list(map(read_busy_ticks, cpu_lists))
    generators[0].run_phase("", seconds)
    ticks = [[end - start for start, end in zip(old, read_busy_ticks(cpus))] for old, cpus in zip(before, cpu_lists)]
    rate = sum(row["counts"]["good"] for generator in generators for row in generator.rows[-seconds:]) // seconds
    corrupt_count = sum(row["counts"]["error corrupt"] for generator in generators for row in generator.rows)
    for generator in generators:
        generator.process.kill()
    gateway, others, generating = (100 * busy // total for busy, total, _ in ticks)
    print(f"RESULT {'stream' if uses_stream else 'http'} cores={core_count} rate={rate} gateway_us={1e4 * gateway * core_count / max(rate, 1):.1f} "
          f"busy: gateway={gateway}% others={others}% generators={generating}% steal={100 * ticks[0][2] // ticks[0][1]}% corrupt={corrupt_count}")


def run_survey():
    cpus, seconds = os.environ["CERTKV_GATEWAY_CPUS"].split(","), int(sys.argv[1]) if len(sys.argv) > 1 else 5
    with StressCluster(3, 3, 1, index_group_count=1) as cluster:
        tokens = cluster.create_tokens("t", 500)
        cluster.start_generator(tokens, key_count=2000).preload_keys()
        for exponent in range(len(cpus).bit_length()):
            cluster.stop_nodes("g0")
            cluster.node_cpus["g"] = ",".join(cpus[:1 << exponent])
            cluster.start_nodes("g0")
            for uses_stream in (1, 0):
                measure_rate(cluster, tokens, 1 << exponent, uses_stream, seconds)
    return "measured"


if "CERTKV_IN_NAMESPACE" not in os.environ:
    divide_cpus()
enter_network_namespace()
run_scenario(run_survey)
