#!/usr/bin/env python3
"""Runs a list of slots on each of up to three clusters at once.

Usage: run-slots.py CLUSTER...
A cluster is BINARY,WORKLOAD,KEY_COUNT,http|streams,SLOT..., and a slot is RATE_IN_THOUSANDS[:SWITCHES[:SECONDS]].
A binary with stages.patch follows the switches, such as round=8+control=4, and reports the steps of its gets.
A last switch of trace=gateway or trace=control-0 summarizes an execution trace instead.
The columns are those of ../full-size-scores/compare.py, and then those steps.
"""
import json
import os
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parent.parent / "full-size-scores"))
import compare  # noqa: E402


def fetch_stages(directory: Path, port: int, seconds: int, switches: str) -> str:
    time.sleep(3)  # the generator's start and warmup
    headers = {"Authorization": "Bearer " + (directory / "admin-token").read_text().strip()}
    traced_node = switches.partition("trace=")[2]
    target = "stages?" if not traced_node else "trace?" if traced_node == "gateway" else f"trace?node={traced_node}&"
    request = urllib.request.Request(f"http://127.0.0.1:{port}/debug/pprof/{target}seconds={seconds}", headers=headers)
    try:
        content = urllib.request.urlopen(request).read()
        if not traced_node:
            return content.decode()
        (directory / "trace").write_bytes(content)
        return "\n" + compare.run_pinned("0-31", Path(__file__).with_name("summarize-trace.py"), directory / "trace")
    except OSError:
        return ""  # The binary lacks the patch.


def run_cluster(index: int, cluster: str, cluster_count: int) -> str:
    binary, workload_name, key_count, protocol, *slots = cluster.split(",")
    server_cores, client_cores, port = f"{8 * index}-{8 * index + 7}", f"{8 * cluster_count}-31", 14400 + 1000 * index
    lines = [f"{os.path.basename(binary)} {workload_name} {protocol}"]
    with tempfile.TemporaryDirectory() as parent, ThreadPoolExecutor() as executor:
        directory, switches_path, workload_path = Path(parent, "cluster"), Path(parent, "switches"), Path(parent, "workload.json")
        workload = json.loads(Path(f"workloads/{workload_name}.json").read_text())
        workload_path.write_text(json.dumps(workload | {"key_count": int(key_count)}))
        bench = [binary, "bench", "--cluster-dir", directory, "--workload", workload_path, "--state", directory / "state"]
        bench += ["--multiplex"] if protocol == "streams" else []
        try:
            switches_path.write_text((slots[0] + ":").split(":")[1])
            compare.run_pinned(server_cores, "env", f"CERTKV_SWITCHES={switches_path}", binary, "cluster", "up", "--dir", directory, "--port", port, "--detach")
            start = time.monotonic()
            compare.run_pinned(client_cores, *bench, "--preload-only")
            lines[0] += f" preload={time.monotonic() - start:.0f}s cpu_s={compare.join_numbers(compare.read_cpu_seconds(directory))}"
            for slot in slots:
                thousands, switches, seconds = (*slot.split(":"), "", "")[:3]
                rate, duration = round(float(thousands) * 1000), int(seconds or 4)
                switches_path.write_text(switches)
                stages = executor.submit(fetch_stages, directory, port, duration, switches)
                options = ["--rate", rate, "--duration", f"{duration}s", "--warmup", "2s", "--verify-keys", 2000, "--json"]
                measurement = json.loads(compare.run_pinned(client_cores, *bench, *options, timeout=120))["measurements"][0]
                lag = measurement["generator"]["schedule_lag"]["p99_ms"]
                lines.append(f"{switches} {compare.format_measurement(rate, measurement)} lag={lag:.0f}{stages.result()}".strip())
            lines.append(compare.format_resources(measurement))
        except RuntimeError as error:
            lines.append(f"failed: {error}")
        finally:
            compare.run_pinned(server_cores, binary, "cluster", "down", "--dir", directory)
    return "\n".join(lines)


def main() -> None:
    clusters = sys.argv[1:]
    first_steal, first_total = compare.read_steal_and_total_ticks()
    with ThreadPoolExecutor() as executor:
        print(*executor.map(lambda entry: run_cluster(*entry, len(clusters)), enumerate(clusters)), sep="\n")
    steal, total = compare.read_steal_and_total_ticks()
    print(f"steal={(steal - first_steal) / (total - first_total):.1%}")


if __name__ == "__main__":
    main()
