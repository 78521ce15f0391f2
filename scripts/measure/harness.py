"""Starts pinned local clusters, runs `certkv bench` on them, and formats its reports."""

import json
import pathlib
import shutil
import subprocess

WORKLOAD_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "workloads"
SERVER_CORES, GENERATOR_CORES, SPARE_CORES, ALL_CORES = "0-7", "8-19", "20-31", "0-31"
ROLES = ("gateway", "control", "storage")


def start_pinned(cores, *arguments):
    command = ["taskset", "-c", cores, *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def wait_for_output(process):
    output, error_output = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(f"exit status {process.returncode}: {error_output[-300:]}")
    return output


def wait_for_measurements(process):
    """Returns a bench run's measurements. A wrong answer raises RuntimeError."""
    return json.loads(wait_for_output(process))["measurements"]


class Cluster:
    """A local cluster of server_binary. Leaving the context stops it and deletes its data."""

    def __init__(self, options, name, port_offset=0, cores=SERVER_CORES, flags=(), server_binary=None):
        self.bench_binary = options.binary
        self.server_binary = server_binary or options.binary
        self.directory = options.work_directory / name
        self.cores = cores
        self.flags = ["--port", options.port + port_offset, *flags]

    def __enter__(self):
        self.run_command("up", "--detach", *self.flags)
        return self

    def __exit__(self, *_):
        self.run_command("down")
        shutil.rmtree(self.directory)

    def run_command(self, *arguments):
        wait_for_output(start_pinned(self.cores, self.server_binary, "cluster", *arguments, "--dir", self.directory))

    def read_description(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def get_pids(self):
        return {node["name"]: node["pid"] for node in self.read_description()["nodes"]}

    def move_to_cores(self, cores):
        for pid in self.get_pids().values():
            subprocess.run(["taskset", "-apc", cores, str(pid)], check=True, stdout=subprocess.DEVNULL)

    def restart_gateway(self, *arguments):
        self.run_command("stop-node", "gateway-0")
        description = self.read_description()
        next(node for node in description["nodes"] if node["name"] == "gateway-0")["arguments"] = arguments
        (self.directory / "cluster.json").write_text(json.dumps(description))
        self.run_command("up", "--detach")

    def write_workload(self, base_name, name=None, **overrides):
        """Writes workloads/base_name.json with overrides, and returns the new file's path."""
        workload = json.loads((WORKLOAD_DIRECTORY / f"{base_name}.json").read_text()) | overrides
        path = self.directory / f"{name or base_name}.json"
        path.write_text(json.dumps(workload))
        return path

    def start_preload(self, workload, cores=GENERATOR_CORES):
        return self.start_bench_process(workload, cores, "--preload-only")

    def start_bench(self, workload, rates, *flags, seconds=4, warmup_seconds=1, cores=GENERATOR_CORES):
        return self.start_bench_process(
            workload, cores, "--rate", ",".join(map(str, rates)), "--duration", f"{seconds}s",
            "--warmup", f"{warmup_seconds}s", "--verify-keys", 5000, "--json", *flags)

    def start_bench_process(self, workload, cores, *flags):
        return start_pinned(cores, self.bench_binary, "bench", "--cluster-dir", self.directory,
                            "--workload", workload, "--state", workload.with_suffix(".state"), *flags)

    def print_measurements(self, label, workload, rates, *flags, **settings):
        for measurement in wait_for_measurements(self.start_bench(workload, rates, *flags, **settings)):
            print(label, format_measurement(measurement), flush=True)


def format_measurement(measurement):
    """Returns one line. cpu (us per operation) and rss (GiB) list gateway, control and storage."""
    roles = [measurement["roles"][role] for role in ROLES]
    failed_classes = [name for name, result in measurement["classes"].items()
                      if result["over_limit_count"] * 100 > result["count"]]
    latencies = [measurement["classes"][name]["latency"]["p99_ms"] for name in ("get_small", "put_small", "list")]
    return " ".join([
        f"{measurement['target_rate']:.0f}",
        "PASS" if measurement["meets_limits"] else f"fail({len(failed_classes)})",
        f"{measurement['correct_rate']:.0f}/s",
        f"{measurement['operations_per_cpu_second']:.0f}/cpu-s",
        "p99=" + "/".join(f"{latency:.1f}" for latency in latencies),
        f"lag={measurement['generator']['schedule_lag']['p99_ms']:.1f}",
        "cpu=" + "/".join(f"{role['cpu_us_per_operation']:.0f}" for role in roles),
        "rss=" + "/".join(f"{role['resident_bytes'] / 2**30:.1f}" for role in roles),
        f"hit={measurement['cache_hit_fraction'] or 0:.0%}",
        f"absent={measurement['absent_get_fraction']:.1%}",
        *(f"{cause}={error['count']}" for cause, error in measurement["errors"].items()),
    ])
