"""Scenarios in which the store is offered more than it can serve."""

import statistics
import time

from harness import (SPARE_CORES, Cluster, format_measurement, get_fixed_sizes, get_latency, preload_workloads,
                     wait_for_measurements)

# Below the gateway's limit of 16,384 connections, and twice its limit on requests in progress.
OVERLOAD_CONNECTION_COUNT = 16_000
SATURATING_RATE = 200_000


def describe_fixed_values(operation, size, key_count):
    return {"mix": {operation: 1}, "value_sizes": get_fixed_sizes(size), "key_count": key_count, "duplicate_fraction": 0}


# Each flood has an offered rate, a connection count, and overrides of the `small` workload.
FLOODS = {
    "small": (250_000, 2048, {"key_count": 10_000}),
    "25m-get": (400, 32, describe_fixed_values("get", 25 << 20, 8)),
    "25m-uncached-get": (400, 32, describe_fixed_values("get", 25 << 20, 64) | {"key_zipf": 0}),
    "25m-put": (60, 32, describe_fixed_values("put", 25 << 20, 8)),
    "1k-get": (250_000, 2048, describe_fixed_values("get", 1 << 10, 10_000)),
    "1k-put": (60_000, 2048, describe_fixed_values("put", 1 << 10, 10_000)),
    "1m-get": (10_000, 256, describe_fixed_values("get", 1 << 20, 100)),
    "256k-put": (5000, 256, describe_fixed_values("put", 256 << 10, 100)),
    "list": (5000, 256, {"mix": {"list": 1}, "list_limit": 1000, "key_count": 10_000}),
}


def measure_beside_flood(cluster, workload, rate, flood_name, flood_workload):
    """Returns the measurements of workload and of the flood."""
    flood_rate, connection_count, _ = FLOODS[flood_name]
    start_flags = ("--start-at", int(time.time()) + 2)
    flood = cluster.start_bench(flood_workload, [flood_rate], "--connections", connection_count, "--verify-keys", 2,
                                *start_flags, cores=SPARE_CORES)
    others = cluster.start_bench(workload, [rate], "--verify-keys", 500, *start_flags)
    return wait_for_measurements(others)[0], wait_for_measurements(flood)[0]


def format_others(measurement, reference):
    """The median over the seconds shows whether a single stall of the machine decided the p99."""
    parts = []
    for label, class_name in (("get", "get_small"), ("put", "put_small"), ("large_get", "get_large"), ("large_put", "put_large")):
        latency = get_latency(measurement, class_name)
        parts.append(f"{label}_p99={latency:.1f} ({latency / get_latency(reference, class_name):.1f}x)")
    median = statistics.median(second["get_latency"]["p99_ms"] for second in measurement["series"])
    return " ".join([*parts, f"median_second={median:.1f}",
                     f"lag={measurement['generator']['schedule_lag']['p99_ms']:.1f}", *measurement["errors"]])


def compare_floods(options, flood_names):
    """Measures `mixed` at options.quiet_rate, alone and beside one tenant that floods the gateway."""
    with Cluster(options, "floods") as cluster:
        workload = cluster.write_workload("mixed", key_count=40_000 // options.key_divisor)
        flood_workloads = {name: cluster.write_workload("small", name, tenant_count=1, **FLOODS[name][2])
                           for name in flood_names}
        preload_workloads(cluster, workload, *flood_workloads.values())
        reference = wait_for_measurements(cluster.start_bench(workload, [options.quiet_rate], warmup_seconds=2))[0]
        print("no-flood", format_others(reference, reference), flush=True)
        for name, flood_workload in flood_workloads.items():
            others, flood = measure_beside_flood(cluster, workload, options.quiet_rate, name, flood_workload)
            print(name, format_others(others, reference), f"flood={flood['correct_rate']:.0f}/s", flush=True)


def measure_floods(options):
    compare_floods(options, ["small", "25m-get", "25m-put"])


def measure_other_floods(options):
    compare_floods(options, ["25m-uncached-get", "1k-get", "1k-put", "1m-get", "256k-put", "list"])


def measure_overload(options):
    """Offers `mixed` at twice options.max_rate, and at twice the rate that saturates the store."""
    with Cluster(options, "overload") as cluster:
        workload = cluster.write_workload("mixed", key_count=40_000 // options.key_divisor)
        preload_workloads(cluster, workload)
        saturation = wait_for_measurements(cluster.start_bench(workload, [SATURATING_RATE], seconds=3))[0]
        print("saturation", format_measurement(saturation), flush=True)
        for maximum in (options.max_rate, saturation["correct_rate"]):
            process = cluster.start_bench(workload, [round(2 * maximum)], "--connections", OVERLOAD_CONNECTION_COUNT,
                                          seconds=5, warmup_seconds=2)
            measurement = wait_for_measurements(process)[0]
            refusals = measurement["errors"].get("status_503", {}).get("latency", {"p50_ms": 0, "p99_ms": 0})
            print("overload", format_measurement(measurement), f"useful={measurement['correct_rate'] / maximum:.0%}",
                  f"get_p50={get_latency(measurement, 'get_small', 'p50_ms'):.0f}",
                  f"refusal_p50={refusals['p50_ms']:.1f} refusal_p99={refusals['p99_ms']:.1f}", flush=True)
