#!/usr/bin/env python3
"""Measures requests during background work and restarts, and checks the recorded history.

Usage: survey_background.py [EVENT...] [NAME=VALUE...]

The events are those of EVENTS, by default all. Each is preceded by its own measurement of the saturation, and prints a RESULT line.
The event `none` shows what the machine's noise alone does. The names are those of OPTIONS: `load` is the share of the saturation,
`size` the value size, `keys` the number of stored keys, `groups` that of placement groups,
and `trace=1` adds the nodes' logs and CPU times to the timeline.
"""
import contextlib
import os
import re
import signal
import sys
import time

from cluster import map_parallel, require_setup, run_scenario, start_thread, wait_until
from stress import MIXED_PROFILE, StressCluster, enter_network_namespace, summarize_rows
from survey_faults import restart_domain

OPTIONS = {"load": 0.7, "size": 256, "keys": 400_000, "groups": 256, "gateways": 1, "trace": 0}
OPTIONS.update((name, float(value)) for name, value in (argument.split("=") for argument in sys.argv[1:] if "=" in argument))
KEY_COUNT, VALUE_SIZE = int(OPTIONS["keys"]), int(OPTIONS["size"])
DOMAIN_NAMES = ("c3", "s3")
SETTLE_SECONDS = 3


def sum_metric(cluster, names, metric):
    pages = [cluster.admin.send_request("GET", f"/metrics?node={name}").body.decode() for name in names if cluster.is_running(name)]
    return sum(float(value) for page in pages for value in re.findall(rf"^certkv_{metric} (.*)", page, re.M))


def read_cpu_seconds(process):
    with contextlib.suppress(OSError), open(f"/proc/{process.pid}/stat") as file:
        return sum(map(int, file.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
    return 0


def print_trace(cluster):
    """Prints each node's percentage of one core and its new log lines every second, until the cluster is removed."""
    totals, log_lengths = {}, {}
    with contextlib.suppress(OSError):
        while True:
            previous, totals = totals, {process.pid: read_cpu_seconds(process) for process in cluster.processes.values()}
            print("CPU", *(f"{name}={100 * max(0, totals.get(process.pid, 0) - previous.get(process.pid, 0)):.0f}" for name, process in cluster.processes.items()))
            for name in cluster.names:
                log = cluster.read_file(f"{name}.stderr")
                for line in log[log_lengths.get(name, len(log)):].splitlines():
                    print("LOG", line)
                log_lengths[name] = len(log)
            time.sleep(1)


class Survey:
    def __init__(self, cluster):
        self.cluster, self.before = cluster, None
        self.generator = cluster.start_generator(cluster.create_tokens("t", 64), key_count=20_000, value_size=VALUE_SIZE, pool_size=15_000,
                                                 is_recorded=True, **MIXED_PROFILE)
        self.generator.preload_keys()
        self.has_stored_keys = False

    def store_keys(self):
        if not self.has_stored_keys:
            self.generator.preload_keys(prefix="a", key_count=KEY_COUNT, is_recorded=False)
            self.wait_for_compactions()
        self.has_stored_keys = True

    def load_tenant(self, name, **fields):
        client = self.cluster.create_tenant(name)
        self.generator.set_profile()
        map_parallel(lambda start: client.load_pairs([{"key": f"e/{index:08d}", "value": "x" * 200, **fields} for index in range(start, start + 2000)]),
                     range(0, KEY_COUNT, 2000), 6)
        self.wait_for_compactions()

    def wait_for_compactions(self):
        """Those of a bulk load would lower the measured saturation."""
        wait_until(lambda: self.generator.run_phase("loaded", 1) and self.generator.rows[-1]["cpu"][0] < 12, 20)

    def start_load(self):
        self.generator.set_profile(rate=OPTIONS["load"] * self.generator.measure_saturation(concurrency=1024, seconds=4))
        self.generator.run_phase("settle", 1)
        self.before = self.generator.run_phase("before", 6)

    def measure_event(self, label, run_event):
        """run_event returns the figures that belong to the event."""
        first_row = len(self.generator.rows)
        with self.generator.measure_phase(label):
            figures = run_event()
        during = summarize_rows(self.generator.rows[first_row:])
        percentiles = " ".join(f"{kind}_p99_ms={self.before[kind][2]}->{during[kind][2]}" for kind in ("get", "put"))
        print(f"RESULT {label}: {figures} rate={self.before['median_goodput']} failed={sum(during['errors'].values())} late={during['late']} "
              f"of {during['offered']} {percentiles} steal={self.before['steal']}->{during['steal']}%")

    def wait_for_moves(self):
        """The duration runs from the first change of members to the end of the last."""
        def is_moving():
            time.sleep(0.25)
            return self.cluster.get_status().get("placement_groups", {}).get("moving", 1) > 0

        require_setup(wait_until(is_moving, 60), "no placement group moved within 60 s")
        started_at = finished_at = time.monotonic()
        while time.monotonic() < finished_at + SETTLE_SECONDS:
            if is_moving():
                finished_at = time.monotonic()
        return f"seconds={finished_at - started_at:.1f}"

    def repair_domain(self):
        self.cluster.kill_nodes(*DOMAIN_NAMES)
        return self.wait_for_moves()

    def return_domain(self):
        self.cluster.start_nodes(*DOMAIN_NAMES)
        return self.wait_for_moves()

    def measure_sweep(self):
        before = sum_metric(self.cluster, self.cluster.control_names, "index_swept_keys_total")
        time.sleep(20)
        return f"keys_per_second={(sum_metric(self.cluster, self.cluster.control_names, 'index_swept_keys_total') - before) / 20:.0f}"


def measure_noise(survey):
    survey.start_load()
    survey.measure_event("none", lambda: time.sleep(20) or "seconds=20")


def measure_idle_repair(survey):
    survey.store_keys()
    survey.generator.set_profile()
    time.sleep(5)
    print(f"RESULT idle repair: {survey.repair_domain()}")
    print(f"RESULT idle return: {survey.return_domain()}")
    survey.cluster.require_healthy()


def measure_repair(survey):
    survey.store_keys()
    survey.start_load()
    survey.measure_event("repair", survey.repair_domain)
    survey.start_load()
    survey.measure_event("return", survey.return_domain)


def measure_expiry(survey):
    expiration = int(time.time()) + max(62, 40 + KEY_COUNT // 10_000)
    survey.load_tenant("expiring", expiration=expiration)
    time.sleep(max(0, expiration - time.time() - 15))
    survey.start_load()
    require_setup(time.time() < expiration + 1, f"the setup ended after {expiration=}")
    survey.measure_event("expiry", survey.measure_sweep)


def measure_purge(survey):
    survey.load_tenant("purged")
    survey.cluster.run_command("settings", "--tenant-retention", "1s")
    survey.start_load()
    require_setup(survey.cluster.admin.send_request("DELETE", "/v1/admin/tenants/purged").status < 300, "the tenant's deletion failed")
    survey.measure_event("purge", survey.measure_sweep)


def measure_rolling_restart(survey):
    def restart_domains():
        started_at = time.monotonic()
        for domain in range(len(survey.cluster.control_names)):
            print(f"RESTART d{domain}")
            # The only gateway has no other to take its clients.
            restart_domain(survey.cluster, domain, [name for name in survey.cluster.list_domain(domain) if survey.cluster.gateway_names != [name]])
        return f"seconds={time.monotonic() - started_at:.0f}"

    survey.store_keys()
    survey.start_load()
    survey.measure_event("rolling restart", restart_domains)


def measure_cold_restart(survey):
    def restart_nodes():
        cluster, rows = survey.cluster, survey.generator.rows
        cluster.stop_nodes(*cluster.names, signal_number=signal.SIGKILL)
        cluster.start_nodes(*cluster.names)
        started_row = len(rows)
        require_setup(wait_until(lambda: (leaders := cluster.get_leaders()) and all(leaders.values()), 60), "a group has no leader after 60 s")
        elected_row = len(rows)
        time.sleep(20)
        bad_rows = [index for index, row in enumerate(rows[elected_row:]) if (summary := summarize_rows([row]))["late"] or summary["errors"]]
        return f"seconds_to_election={elected_row - started_row} seconds_to_normal={max(bad_rows, default=-1) + 1}"

    survey.store_keys()
    survey.start_load()
    survey.measure_event("cold restart", restart_nodes)


EVENTS = {"none": measure_noise, "rolling": measure_rolling_restart, "cold": measure_cold_restart, "idle": measure_idle_repair, "repair": measure_repair,
          "expiry": measure_expiry, "purge": measure_purge}


def run_survey():
    with StressCluster(6, 6, int(OPTIONS["gateways"]), init_flags=("--repair-delay", "5s", "--placement-groups", int(OPTIONS["groups"])),
                       node_flags={"g": ["--cache", "256MiB", "--shutdown-delay", "3s"]}) as cluster:
        survey = Survey(cluster)
        if OPTIONS["trace"]:
            start_thread(print_trace, cluster)
        for name in [argument for argument in sys.argv[1:] if "=" not in argument] or EVENTS:
            EVENTS[name](survey)
        survey.generator.assert_history()
    return "the history has no violation"


enter_network_namespace()
run_scenario(run_survey)
