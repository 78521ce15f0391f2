"""Runs a certkv cluster as child processes, calls its HTTP API and reports a scenario's verdict."""
import collections
import glob
import http.client
import json
import os
import pathlib
import re
import resource
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

BASE_PORT = int(os.environ.get("CERTKV_BASE_PORT", "12400"))
CLUSTER_PORT_COUNT = 20
PORT_OFFSETS = {"g": 0, "c": 2, "s": 10}
ROLES = {"c": "control", "s": "storage", "g": "gateway"}
ROOT_GROUP, FIRST_INDEX_GROUP = 1, 2
NAMESPACES_PATH = "/client/v4/accounts/a/storage/kv/namespaces"
KIB, MIB = 1 << 10, 1 << 20
MAX_PROBE_SECONDS = 1


class SetupError(Exception):
    """The scenario's preconditions could not be established: exit status 2."""


class Fault(Exception):
    """The store behaved incorrectly: exit status 1."""


def require_setup(condition, message):
    if not condition:
        raise SetupError(message)


def assert_behavior(condition, message):
    if not condition:
        raise Fault(message)


def run_scenario(scenario):
    """Prints the result line and exits. scenario() returns the message for exit status 0, or raises."""
    def raise_interruption(number, _):
        raise SetupError(f"interrupted by signal={number}")

    signal.signal(signal.SIGTERM, raise_interruption)
    signal.signal(signal.SIGINT, raise_interruption)
    sys.stdout.reconfigure(line_buffering=True)
    try:
        exit_status, line = 0, f"PASS: {scenario()}"
    except Fault as error:
        exit_status, line = 1, f"FAULT: {error}"
    except Exception as error:
        if not isinstance(error, SetupError):
            traceback.print_exc()
        exit_status, line = 2, f"SETUP FAILED: {error or repr(error)}"
    print(" ".join(line.split()))
    sys.exit(exit_status)


def get_binary(has_clock_offsets=False):
    variable = "CERTKV_CLOCK_BINARY" if has_clock_offsets else "CERTKV_BINARY"
    path = os.environ.get(variable, "")
    require_setup(shutil.which(path), f"binary={path!r} is not executable; set {variable}")
    return os.path.abspath(shutil.which(path))


def get_unshare_command():
    """Returns the command prefix that creates a private network namespace."""
    command = ["unshare", "--net"] + (["--map-root-user"] if os.geteuid() else [])
    require_setup(shutil.which("unshare") and shutil.which("ip"), "expected unshare and ip in PATH")
    result = subprocess.run([*command, "true"], capture_output=True, text=True)
    require_setup(result.returncode == 0, f"command={command} failed: {result.stderr}")
    return command


def enable_private_loopback():
    """Fails unless the loopback interface is down, as it is only in a new network namespace."""
    (link,) = json.loads(subprocess.check_output(["ip", "-json", "link", "show", "lo"]))
    require_setup("UP" not in link["flags"], f"lo has flags={link['flags']}; expected a new network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def raise_descriptor_limit(descriptor_count):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    require_setup(hard_limit >= descriptor_count, f"RLIMIT_NOFILE is {hard_limit}; expected at least {descriptor_count}")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def map_parallel(function, items, thread_count=32):
    with ThreadPoolExecutor(thread_count) as pool:
        return list(pool.map(function, items))


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def make_values(prefix, count, size=300):
    return {f"{prefix}-{index:05d}": os.urandom(size // 2).hex() for index in range(count)}


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def has_wrong_answer(read_counts):
    return "wrong" in read_counts or 404 in read_counts


def are_all_correct(read_counts):
    return set(read_counts) <= {"correct"}


@dataclass
class Response:
    status: int  # 0 after a connection error or timeout
    body: bytes
    headers: dict
    seconds: float

    def parse_json(self):
        return json.loads(self.body)


class Client:
    """Sends requests with one token to one gateway, on one connection per thread."""

    def __init__(self, port, token, tenant_name=""):
        self.port, self.token, self.tenant_name = port, token, tenant_name
        self.namespace_path = f"{NAMESPACES_PATH}/{tenant_name}"
        self.thread_state = threading.local()

    def get_connection(self):
        if not hasattr(self.thread_state, "connection"):
            self.thread_state.connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=60)
        connection = self.thread_state.connection
        if connection.sock:
            poller = select.poll()
            poller.register(connection.sock, select.POLLIN)
            if poller.poll(0):  # The gateway has closed the idle connection.
                connection.close()
        return connection

    def send_request(self, method, path, body=None, headers=None):
        connection, start = self.get_connection(), time.perf_counter()
        body = json.dumps(body) if isinstance(body, (dict, list)) else body
        try:
            try:
                connection.request(method, path, body, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            except (BrokenPipeError, ConnectionResetError):
                if connection.sock is None:  # Otherwise a refusal may precede the end of the upload.
                    raise
            response = connection.getresponse()
            return Response(response.status, response.read(), response.headers, time.perf_counter() - start)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Response(0, repr(error).encode(), {}, time.perf_counter() - start)

    def send_key_request(self, method, key, body=None, headers=None, **query):
        path = "/v1/keys/" + urllib.parse.quote(key, safe="") + ("?" + urllib.parse.urlencode(query) if query else "")
        return self.send_request(method, path, body, headers)

    def get_key(self, key, headers=None):
        return self.send_key_request("GET", key, None, headers)

    def put_key(self, key, value, headers=None, **query):
        return self.send_key_request("PUT", key, value, headers, **query)

    def put_values(self, values):
        """Puts each value once and returns the acknowledged ones."""
        statuses = map_parallel(lambda key: self.put_key(key, values[key]).status, values)
        return {key: values[key] for key, status in zip(values, statuses) if status == 200}

    def load_value(self, key, value, headers=None):
        require_setup(wait_until(lambda: self.put_key(key, value, headers).status == 200, 30), f"put of key={key[:40]} was refused for 30 s")

    def load_values(self, values, **fields):
        self.load_pairs([{"key": key, "value": value, **fields} for key, value in values.items()])

    def load_pairs(self, pairs):
        for _ in range(10):
            response = self.send_request("PUT", self.namespace_path + "/bulk", pairs)
            if response.status == 200 and not response.parse_json()["result"]["unsuccessful_keys"]:
                return
            time.sleep(0.5)
        raise SetupError(f"bulk put has status={response.status} body={response.body[:200]}")

    def count_reads(self, expected):
        """Counts gets by result: "correct", "wrong", an HTTP status, or "skipped" after slow failures. None expects 404."""
        has_slow_failure = threading.Event()

        def classify_read(key):
            if has_slow_failure.is_set():
                return "skipped"
            response = self.get_key(key)
            if response.status == 200:
                return "correct" if expected[key] is not None and response.body == expected[key].encode() else "wrong"
            if response.status != 404 and response.seconds > 2:
                has_slow_failure.set()
            return "correct" if response.status == 404 and expected[key] is None else response.status

        return dict(collections.Counter(map_parallel(classify_read, expected, 200)))

    def wait_for_reads(self, expected, timeout_seconds=40):
        """Repeats count_reads until all are correct, one is a wrong answer, or the timeout passes."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            read_counts = self.count_reads(expected)
            if are_all_correct(read_counts) or has_wrong_answer(read_counts) or time.monotonic() > deadline:
                return read_counts
            time.sleep(1)

    def assert_readable(self, expected, description, timeout_seconds=40):
        read_counts = self.wait_for_reads(expected, timeout_seconds)
        assert_behavior(are_all_correct(read_counts), f"{description}: reads={read_counts}; expected {len(expected)} correct")

    def assert_writable(self, description):
        assert_behavior(wait_until(lambda: self.put_key("write-check", "value").status == 200, 40), f"{description}: puts were refused for 40 s")
        self.assert_readable({"write-check": "value"}, description)

    def list_keys(self):
        """Returns all keys, or None if a page fails."""
        keys, query = [], ""
        while (response := self.send_request("GET", "/v1/keys" + query)).status == 200:
            page = response.parse_json()
            keys += [entry["key"] for entry in page["keys"]]
            if not page["cursor"]:
                return keys
            query = "?cursor=" + urllib.parse.quote(page["cursor"])
        return None

    def open_raw_request(self, method, path, *header_lines, body=b""):
        """Returns a socket, with a 64 KiB receive buffer, on which the headers and body have been sent unchanged."""
        connection = socket.socket()
        try:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
            connection.settimeout(30)
            connection.connect(("127.0.0.1", self.port))
            lines = [f"{method} {path} HTTP/1.1", "Host: gateway", f"Authorization: Bearer {self.token}", *header_lines, "", ""]
            connection.sendall("\r\n".join(lines).encode() + body)
        except OSError:
            connection.close()
            raise
        return connection


class Cluster:
    """Node c2 is a control node in domain d2; s is storage and g gateway. `with` creates, starts and removes the cluster.

    With template_directory, `with` copies that stopped cluster and starts no node.
    """

    def __init__(self, control_count=3, storage_count=3, gateway_count=1, index_group_count=1, port=BASE_PORT,
                 template_directory=None, has_distinct_addresses=False, has_clock_offsets=False):
        self.binary, self.port, self.index_group_count = get_binary(), port, index_group_count
        self.clock_binary = get_binary(has_clock_offsets=True) if has_clock_offsets else None
        self.clock_offsets = {}
        self.template_directory, self.has_distinct_addresses = template_directory, has_distinct_addresses
        self.control_names = [f"c{index}" for index in range(control_count)]
        self.storage_names = [f"s{index}" for index in range(storage_count)]
        self.gateway_names = [f"g{index}" for index in range(gateway_count)]
        self.names = self.control_names + self.storage_names + self.gateway_names
        self.processes = {}
        self.admin, self.client = Client(port, ""), Client(port, "", "default")

    def __enter__(self):
        self.require_free_ports()
        self.directory = tempfile.mkdtemp(prefix="certkv-reproduction-")
        self.secrets_directory = f"{self.directory}/secrets"
        try:
            if self.template_directory:
                shutil.copytree(self.template_directory, self.directory, ignore=shutil.ignore_patterns("*.stderr"), dirs_exist_ok=True)
                self.admin.token, self.client.token = self.read_file("secrets/admin-token").strip(), self.read_file("token")
            else:
                self.create_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)
        if os.environ.get("CERTKV_KEEP_DATA"):
            print(f"kept directory={self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def require_free_ports(self):
        for port in range(self.port, self.port + CLUSTER_PORT_COUNT):
            try:
                socket.create_server(("127.0.0.1", port)).close()
            except OSError as error:
                raise SetupError(f"port={port} is unavailable; set CERTKV_BASE_PORT: {error}") from error

    def create_cluster(self):
        self.run_command("init", "--dir", self.secrets_directory, "--storage-nodes", len(self.storage_names), "--index-groups", self.index_group_count,
                         "--placement-groups", 16, *[f"{name},d{name[1:]},{self.get_address(name)}" for name in self.control_names])
        self.admin.token = self.read_file("secrets/admin-token").strip()
        for name in self.storage_names + self.gateway_names:
            self.issue_credentials(name, f"d{name[1:]}")
        for name in self.control_names:
            self.initialize_control_node(name)
        self.start_nodes(*self.names)
        self.require_healthy()
        self.client = self.create_tenant("default")
        self.write_file("token", self.client.token)

    def read_file(self, path):
        with open(f"{self.directory}/{path}", errors="replace") as file:
            return file.read()

    def write_file(self, path, text):
        with open(f"{self.directory}/{path}", "w") as file:
            file.write(text)

    def get_source_ip(self, name):
        return f"127.6.0.{1 + PORT_OFFSETS[name[0]] + int(name[1:])}" if self.has_distinct_addresses else "127.0.0.1"

    def get_address(self, name):
        host = "127.0.0.1" if name[0] == "g" else self.get_source_ip(name)
        return f"{host}:{self.port + PORT_OFFSETS[name[0]] + int(name[1:])}"

    def get_data_directory(self, name):
        return f"{self.directory}/data/{name}"

    def get_credentials_path(self, name):
        return f"{self.secrets_directory}/credentials/{name}.json"

    def find_index_files(self, name, pattern):
        """Returns the matching files of the node's Pebble store for the first index group."""
        paths = sorted(glob.glob(f"{self.get_data_directory(name)}/replicas/state/{FIRST_INDEX_GROUP}-*/{pattern}"))
        require_setup(paths, f"node={name} has no index file with pattern={pattern}")
        return paths

    def find_index_table(self, name, content):
        """Returns the newest table of find_index_files that has the bytes content, or else the newest one."""
        paths = [pathlib.Path(path) for path in self.find_index_files(name, "*.sst")]
        return next((path for path in reversed(paths) if content in path.read_bytes()), paths[-1])

    def find_applied_index_table(self, name):
        path = self.find_index_table(name, b"applied")
        require_setup(b"applied" in path.read_bytes(), f"no table of node={name} has the applied index")
        return path

    def get_last_log_line(self, name):
        return self.read_file(f"{name}.stderr").strip().rpartition("\n")[2].replace(self.directory + "/", "")[-200:]

    def run_command(self, *arguments, check=True):
        """Returns whether the command succeeded. With check, a failure is a SetupError."""
        environment = {name: value for name, value in os.environ.items() if not name.startswith("CERTKV_")}
        environment.update(CERTKV_ENDPOINTS=",".join(f"http://{self.get_address(name)}" for name in self.gateway_names),
                           CERTKV_ADMIN_TOKEN=self.admin.token, CERTKV_TOKEN=self.client.token)
        try:
            result = subprocess.run([self.binary, *map(str, arguments)], env=environment, cwd=self.directory, stdin=subprocess.DEVNULL,
                                    capture_output=True, text=True, timeout=150)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, -1, "", "timeout after 150 s")
        require_setup(result.returncode == 0 or not check, f"arguments={arguments} returncode={result.returncode}: {result.stderr[-300:]}")
        return result.returncode == 0

    def issue_credentials(self, name, domain):
        self.run_command("credentials", "issue", "--dir", self.secrets_directory, "--role", ROLES[name[0]], f"{name},{domain}")

    def initialize_control_node(self, name, check=True):
        return self.run_command("control", "init", "--credentials", self.get_credentials_path(name), "--data-dir", self.get_data_directory(name),
                                "--genesis", f"{self.secrets_directory}/genesis.json", check=check)

    def start_nodes(self, *names, credentials_name=None, flags=()):
        for name in names:
            require_setup(not self.is_running(name), f"node={name} is already running")
            arguments = [ROLES[name[0]], "--credentials", self.get_credentials_path(credentials_name or name),
                         "--listen", self.get_address(name), "--source-ip", self.get_source_ip(name), *flags]
            if name[0] != "g":
                arguments += ["--data-dir", self.get_data_directory(name)]
            # Fair shares and worker pools scale with GOMAXPROCS, so a fixed value makes machines comparable.
            environment = dict(os.environ, GOMAXPROCS="4")
            if self.clock_binary:
                self.set_clock_offset(self.clock_offsets.get(credentials_name or name, 0), credentials_name or name)
            with open(f"{self.directory}/{name}.stderr", "a") as log:
                self.processes[name] = subprocess.Popen([self.clock_binary or self.binary, *arguments], env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def start_exited_nodes(self):
        self.start_nodes(*[name for name in self.names if not self.is_running(name)])

    def signal_node(self, name, signal_number):
        self.processes[name].send_signal(signal_number)

    def stop_nodes(self, *names, signal_number=signal.SIGTERM):
        for name in names:
            self.signal_node(name, signal_number)
        for name in names:
            self.processes[name].wait(60)

    def kill_nodes(self, *names):
        self.stop_nodes(*names, signal_number=signal.SIGKILL)

    def restart_nodes(self, *names):
        self.stop_nodes(*names)
        self.start_nodes(*names)

    def clear_gateway_cache(self):
        self.kill_nodes("g0")
        self.start_nodes("g0")
        wait_until(lambda: self.client.send_request("GET", "/readyz").status == 200, 20)

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def save_data_directory(self, name, label):
        shutil.copytree(self.get_data_directory(name), f"{self.directory}/{label}/{name}")

    def remove_data_directory(self, name):
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def restore_data_directory(self, name, label):
        self.remove_data_directory(name)
        shutil.copytree(f"{self.directory}/{label}/{name}", self.get_data_directory(name))

    def replace_storage_nodes(self):
        """Adds a storage node to each domain, and drains the previous ones until they hold no body."""
        previous_names = list(self.storage_names)
        for index in range(len(previous_names)):
            name = f"s{index + len(previous_names)}"
            self.issue_credentials(name, f"d{index}")
            self.start_nodes(name)
            self.storage_names.append(name)
            self.names.append(name)
        require_setup(wait_until(lambda: set(self.count_bodies()) == set(self.storage_names), 30), "the new storage nodes did not register in 30 s")
        for name in previous_names:
            self.run_command("node", "drain", name, "--wait")
        require_setup(wait_until(lambda: all(self.count_bodies().get(name) == 0 for name in previous_names), 60), "drained nodes hold bodies after 60 s")

    def declare_lost(self, *names):
        arguments = ("group", "declare-lost", "--dir", self.secrets_directory, "--yes", *names)
        time.sleep(4)  # The survivors must be listening.
        if not wait_until(lambda: self.run_command(*arguments, check=False), 30):
            self.run_command(*arguments)

    def set_clock_offset(self, offset_seconds, *names):
        for name in names:
            self.clock_offsets[name] = offset_seconds
            # The node has mapped the file, so it must not be truncated.
            with open(os.open(self.get_credentials_path(name) + ".clock-offset", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(offset_seconds.to_bytes(8, sys.byteorder, signed=True))

    def create_tenant(self, name, **limits):
        response = self.admin.send_request("POST", "/v1/admin/tenants", {"name": name})
        require_setup(response.status == 201, f"creation of tenant={name} has status={response.status} body={response.body[:200]}")
        if limits:
            status = self.admin.send_request("PATCH", f"/v1/admin/tenants/{name}", limits).status
            require_setup(status == 200, f"setting limits={limits} has status={status}")
        return Client(self.port, response.parse_json()["token"], name)

    def move_tenant(self, name, group_id, check=True):
        return self.run_command("range", "move", "--tenant", name, "--group", group_id, check=check)

    def run_reconciliation(self):
        return self.admin.send_request("POST", "/v1/admin/reconcile").status

    def get_status(self):
        """Returns an empty dictionary if the status is unavailable or stale."""
        response = self.admin.send_request("GET", "/v1/admin/status")
        status = response.parse_json() if response.status == 200 else {}
        return {} if status.get("is_stale") else status

    def get_leaders(self):
        return {group["id"]: group.get("leader") for group in self.get_status().get("groups", [])}

    def get_applied_index(self, name):
        metrics = self.admin.send_request("GET", f"/metrics?node={name}").body.decode()
        match = re.search(rf'certkv_consensus_applied_index{{group="{FIRST_INDEX_GROUP}"}} (\S+)', metrics)
        require_setup(match, f"node={name} reports no applied index: {metrics[:200]}")
        return float(match[1])

    def require_applied(self, names):
        """Waits until these replicas of the first index group have every acknowledged write, which only a majority needs."""
        last_index = max(self.get_applied_index(name) for name in self.control_names)
        require_setup(wait_until(lambda: all(self.get_applied_index(name) >= last_index for name in names), 60),
                      f"nodes={names} did not apply {last_index=} in 60 s")

    def count_bodies(self):
        return {node["name"]: node["body_count"] for node in self.get_status().get("nodes", []) if node["role"] == "storage"}

    def elect_leader(self, group_id, name):
        """Restarts the group's other leaders until node `name` leads, and returns whether it does."""
        for _ in range(12):
            self.wait_until_healthy(20)
            leader = self.get_leaders().get(group_id)
            if leader == name or not self.is_running(name):
                return leader == name
            if leader:
                self.stop_nodes(leader)
                wait_until(lambda: self.get_leaders().get(group_id) not in (None, "", leader), 10)
                self.start_nodes(leader)
                time.sleep(1)
        return False

    def is_healthy(self):
        """True if the status shows no problem and `certkv status --wait` succeeds."""
        status = self.get_status()
        if not status or status["missing_body_count"] or not status["placement_groups"]["total"] or status["placement_groups"]["degraded"]:
            return False
        return all(group.get("leader") for group in status["groups"]) and self.run_command("status", "--wait", "2s", check=False)

    def wait_until_healthy(self, timeout_seconds):
        return wait_until(self.is_healthy, timeout_seconds)

    def require_healthy(self):
        if not self.wait_until_healthy(90):
            exits = {name: self.get_last_log_line(name) for name in self.names if not self.is_running(name)}
            raise SetupError(f"the cluster is not healthy after 90 s; exited_nodes={exits}")


class Probes:
    """A tenant that sends small gets, puts and lists at a low rate, to measure interference from other tenants."""

    def __init__(self, client, values=None):
        values = values or {"1KiB": os.urandom(KIB), "64KiB": os.urandom(64 * KIB)}
        self.client = client
        self.requests = {f"get {key}": ("GET", f"/v1/keys/{key}", None, value) for key, value in values.items()}
        self.requests["put 64KiB"] = ("PUT", "/v1/keys/overwritten", os.urandom(64 * KIB), None)
        self.requests["list"] = ("GET", "/v1/keys", None, None)
        for key, value in values.items():
            client.load_value(key, value)

    def require_baseline(self):
        violations = self.find_violations(3)
        require_setup(not violations, f"the probes fail without load: {violations}")

    def find_violations(self, duration_seconds):
        """Describes each probe with a failed request, or with over a fifth of its time in requests above MAX_PROBE_SECONDS."""
        deadline = time.monotonic() + duration_seconds

        def run_probe(name):
            method, path, body, expected = self.requests[name]
            results, latencies = collections.Counter(), []
            while time.monotonic() < deadline:
                response = self.client.send_request(method, path, body)
                results["wrong" if response.status == 200 and expected not in (None, response.body) else response.status] += 1
                latencies.append(response.seconds)
                time.sleep(0.1)
            description = f"{name} statuses={dict(results)} max={max(latencies):.2f} s"
            print(description + "\n", end="")
            delayed_seconds = sum(latency for latency in latencies if latency > MAX_PROBE_SECONDS)
            return description if set(results) != {200} or delayed_seconds > duration_seconds / 5 else None

        return "; ".join(filter(None, map_parallel(run_probe, self.requests)))
