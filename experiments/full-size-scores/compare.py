#!/usr/bin/env python3
"""Scores up to three variants at once on 32 cores, each with its own cluster on 8 cores.

Usage: compare.py SECONDS FIRST_DURATION VARIANT...
A variant is NAME,BINARY,WORKLOAD,http|streams,START_RATE[,FLAG_OF_CLUSTER_UP...]. Its rate rises by 25% until two
consecutive rates miss the limits, or until SECONDS have passed since the start. The first rate lasts
FIRST_DURATION, such as 40s to include its share of compactions, and the others 4s.

Columns: rate in 1000/s, + or - for the limits, operations per CPU-second, microseconds per operation of
gateway/control/storage, p99 of get/put/list in ms, and the error count if any.
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROLES = ("gateway", "control", "storage")
RATE_STEP = 1.25
CORE_COUNT, SERVER_CORE_COUNT = 32, 8


def run_pinned(cores: str, *command: object, timeout: float | None = None) -> str:
    # Files, because detached nodes could inherit a pipe.
    with tempfile.TemporaryFile("w+") as output, tempfile.TemporaryFile("w+") as errors:
        status = subprocess.call(["taskset", "-c", cores, *map(str, command)], stdout=output, stderr=errors, timeout=timeout)
        output.seek(0)
        errors.seek(0)
        if status != 0:
            raise RuntimeError(f"exit status {status}: {errors.read()[-150:]}")
        return output.read()


def read_cpu_seconds(directory: Path) -> list[float]:
    seconds = dict.fromkeys(ROLES, 0.0)
    for node in json.loads((directory / "cluster.json").read_text())["nodes"]:
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")", 1)[1].split()
        seconds[node["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return list(seconds.values())


def read_steal_and_total_ticks() -> tuple[int, int]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def join_numbers(numbers: list[float]) -> str:
    return "/".join(f"{number:.0f}" for number in numbers)


def format_measurement(rate: int, measurement: dict) -> str:
    costs = join_numbers([measurement["roles"][role]["cpu_us_per_operation"] for role in ROLES])
    get, *others = [measurement["classes"][name]["latency"]["p99_ms"] for name in ("get_small", "put_small", "list")]
    errors = f" e{measurement['error_count']}" if measurement["error_count"] else ""
    verdict = "+" if measurement["meets_limits"] else "-"
    return f"{rate / 1000:.1f}{verdict} {measurement['operations_per_cpu_second']:.0f} {costs} {get:.1f}/{join_numbers(others)}{errors}"


def format_resources(measurement: dict) -> str:
    memory = join_numbers([measurement["roles"][role]["max_resident_bytes"] / 2**20 for role in ROLES])
    generator_cost = measurement["generator"]["cpu_seconds"] / measurement["correct_count"] * 1e6
    return (f"at best: MiB={memory} hits={measurement['cache_hit_fraction'] or 0:.0%}"
            f" absent={measurement['absent_get_fraction']:.0%} client_us={generator_cost:.0f}")


def score_variant(index: int, variant: str, variant_count: int, deadline: float, duration: str) -> str:
    name, binary, workload, protocol, start_rate, *flags = variant.split(",")
    server_cores = f"{index * SERVER_CORE_COUNT}-{(index + 1) * SERVER_CORE_COUNT - 1}"
    client_cores = f"{variant_count * SERVER_CORE_COUNT}-{CORE_COUNT - 1}"
    lines, best = [f"{name} {workload} {protocol}"], None
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent, "cluster")
        bench = [binary, "bench", "--cluster-dir", directory, "--workload", f"workloads/{workload}.json", "--state", directory / "state"]
        bench += ["--multiplex"] if protocol == "streams" else []
        try:
            run_pinned(server_cores, binary, "cluster", "up", "--dir", directory, "--port", 14400 + index * 1000, "--detach", *flags)
            start = time.monotonic()
            run_pinned(client_cores, *bench, "--preload-only", timeout=deadline - start)
            lines[0] += f" preload={time.monotonic() - start:.0f}s cpu_s={join_numbers(read_cpu_seconds(directory))}"
            rate, miss_count = int(start_rate), 0
            while miss_count < 2 and time.monotonic() < deadline:
                options = ["--rate", rate, "--duration", duration, "--warmup", "2s", "--verify-keys", 2000, "--json"]
                measurement = json.loads(run_pinned(client_cores, *bench, *options, timeout=120))["measurements"][0]
                lines.append(format_measurement(rate, measurement))
                best, miss_count = (measurement, 0) if measurement["meets_limits"] else (best, miss_count + 1)
                rate, duration = round(rate * RATE_STEP), "4s"
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            lines.append(f"failed: {str(error)[-160:]}")
        finally:
            run_pinned(server_cores, binary, "cluster", "down", "--dir", directory)
    return "\n".join(lines + ([format_resources(best)] if best else []))


def main() -> None:
    deadline, duration, variants = time.monotonic() + float(sys.argv[1]), sys.argv[2], sys.argv[3:]
    first_steal, first_total = read_steal_and_total_ticks()
    with ThreadPoolExecutor() as executor:
        for report in executor.map(lambda entry: score_variant(*entry, len(variants), deadline, duration), enumerate(variants)):
            print(report, flush=True)
    steal, total = read_steal_and_total_ticks()
    print(f"steal={(steal - first_steal) / (total - first_total):.1%}")


if __name__ == "__main__":
    main()
