"""Starts pinned local clusters, runs `certkv bench` on them, and formats its reports."""

import contextlib
import http.client
import json
import os
import pathlib
import shutil
import subprocess

WORKLOAD_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "workloads"
SERVER_CORES = os.environ.get("SERVER_CORES", "0-7")
GENERATOR_CORES = os.environ.get("GENERATOR_CORES", "8-19")
SPARE_CORES = os.environ.get("SPARE_CORES", "20-31")
ALL_CORES = ",".join((SERVER_CORES, GENERATOR_CORES, SPARE_CORES))
ROLES = ("gateway", "control", "storage")


def add_common_arguments(parser):
    parser.add_argument("--binary", type=os.path.abspath, required=True, help="certkv; also the load generator")
    parser.add_argument("--work-directory", type=pathlib.Path, required=True)
    parser.add_argument("--port", type=int, default=13000, help="first port; up to 3000 ports are used")
    parser.add_argument("--key-divisor", type=int, default=1, help="divides the key counts, for a trial")


def read_workload(name):
    return json.loads((WORKLOAD_DIRECTORY / f"{name}.json").read_text())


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


def get_fixed_sizes(size):
    return [{"weight": 1, "min_bytes": size, "max_bytes": size}]


def get_latency(measurement, class_name, statistic="p99_ms"):
    return measurement["classes"][class_name]["latency"][statistic]


def preload_workloads(cluster, *workloads):
    for workload in workloads:
        wait_for_output(cluster.start_preload(workload))


def send_request(connection, token, method, path, body=None):
    """Returns the response body. A status other than 2xx raises RuntimeError."""
    connection.request(method, path, body, {"Authorization": f"Bearer {token}"})
    response = connection.getresponse()
    content = response.read()
    if response.status // 100 != 2:
        raise RuntimeError(f"{method} {path}: status {response.status}: {content[:300]}")
    return content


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

    def connect(self):
        return http.client.HTTPConnection(self.read_description()["gateways"][0].removeprefix("http://"))

    def call_admin(self, method, path, content=None):
        with contextlib.closing(self.connect()) as connection:
            return json.loads(send_request(connection, self.read_description()["admin_token"], method, f"/v1/admin/{path}",
                                           content and json.dumps(content)) or "null")

    def restart_gateway(self, *arguments, scheme="http"):
        self.run_command("stop-node", "gateway-0")
        description = self.read_description()
        next(node for node in description["nodes"] if node["name"] == "gateway-0")["arguments"] = arguments
        description["gateways"][0] = f"{scheme}:{description['gateways'][0].partition(':')[2]}"
        (self.directory / "cluster.json").write_text(json.dumps(description))
        self.run_command("up", "--detach")

    def switch_to_https(self):
        """Gives the gateway a self-signed certificate, which later child processes trust."""
        certificate, key = str(self.directory / "gateway.crt"), str(self.directory / "gateway.key")
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate,
                        "-keyout", key], check=True, capture_output=True)
        os.environ["SSL_CERT_FILE"] = certificate
        self.restart_gateway("--tls-certificate", certificate, "--tls-key", key, scheme="https")

    def write_workload(self, base_name, name=None, **overrides):
        """Writes workloads/base_name.json with overrides, and returns the new file's path."""
        workload = read_workload(base_name) | overrides
        workload["tenant_count"] = min(workload["tenant_count"], workload["key_count"])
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
    """Returns one line. cpu (us per operation) and rss (MiB of the largest process) list gateway, control and storage; client is in us too."""
    roles = [measurement["roles"][role] for role in ROLES]
    failed_classes = [name for name, result in measurement["classes"].items()
                      if result["over_limit_count"] * 100 > result["count"]]
    latencies = [get_latency(measurement, name) for name in ("get_small", "put_small", "list")]
    return " ".join([
        f"{measurement['target_rate']:.0f}",
        "PASS" if measurement["meets_limits"] else f"fail({failed_classes[0] if len(failed_classes) == 1 else len(failed_classes)})",
        f"{measurement['correct_rate']:.0f}/s",
        f"{measurement['operations_per_cpu_second']:.0f}/cpu-s",
        "p99=" + "/".join(f"{latency:.1f}" for latency in latencies),
        f"lag={measurement['generator']['schedule_lag']['p99_ms']:.1f}",
        "cpu=" + "/".join(f"{role['cpu_us_per_operation']:.0f}" for role in roles),
        f"client={measurement['generator']['cpu_seconds'] / max(measurement['correct_count'], 1) * 1e6:.0f}",
        "rss=" + "/".join(f"{role['max_resident_bytes'] / 2**20:.0f}" for role in roles),
        f"hit={measurement['cache_hit_fraction'] or 0:.0%}",
        f"absent={measurement['absent_get_fraction']:.1%}",
        *(f"{cause}={error['count']}" for cause, error in measurement["errors"].items()),
    ])
