#!/usr/bin/env python3
"""Writes a CSV row of this host's cumulative resource usage to standard output every second, until it is terminated."""

import argparse
import contextlib
import csv
import os
import pathlib
import sys
import time

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def read_node_usage(log_directory):
    """Covers the running processes that have a pid file, as the nodes of control-host.sh do."""
    user_ticks = system_ticks = pages = 0
    for pid_file in log_directory.glob("*.pid"):
        with contextlib.suppress(OSError, IndexError, ValueError):  # The process may be starting or ending.
            fields = pathlib.Path(f"/proc/{int(pid_file.read_text())}/stat").read_text().rpartition(")")[2].split()
            user_ticks += int(fields[11])
            system_ticks += int(fields[12])
            pages += int(fields[21])
    return {
        "node_cpu_seconds": (user_ticks + system_ticks) / TICKS_PER_SECOND,
        "node_system_cpu_seconds": system_ticks / TICKS_PER_SECOND,
        "node_resident_bytes": pages * PAGE_BYTES,
    }


def read_host_cpu():
    with open("/proc/stat") as stat:
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, stat.readline().split()[1:9])
    return {
        "core_count": os.cpu_count(),
        "host_cpu_seconds": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
        "stolen_cpu_seconds": steal / TICKS_PER_SECOND,
        "disk_wait_cpu_seconds": iowait / TICKS_PER_SECOND,
        "idle_cpu_seconds": idle / TICKS_PER_SECOND,
    }


def read_kernel_worker_cpu():
    """Kernel workers run the storage nodes' asynchronous syncs."""
    ticks = 0
    for path in pathlib.Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            name, _, fields = (path / "stat").read_text().rpartition(")")
            if "(kworker/" in name:
                ticks += sum(map(int, fields.split()[11:13]))
    return {"kernel_worker_cpu_seconds": ticks / TICKS_PER_SECOND}


def read_pressure():
    """Returns how long at least one task has waited for a core, and for a disk. The kernel may lack the files."""
    paths = [path for path in pathlib.Path("/proc/pressure").glob("*") if path.name in ("cpu", "io")]
    return {f"{path.name}_stall_seconds": int(path.read_text().split()[4].removeprefix("total=")) / 1e6 for path in paths}


def read_traffic(interface):
    statistics = pathlib.Path("/sys/class/net", interface, "statistics")
    files = {"received_bytes": "rx_bytes", "sent_bytes": "tx_bytes", "received_packets": "rx_packets", "sent_packets": "tx_packets"}
    names, values = (line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    traffic = {column: int((statistics / name).read_text()) for column, name in files.items()}
    return traffic | {"retransmitted_segments": int(values[names.index("RetransSegs")])}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=pathlib.Path)
    parser.add_argument("interface", help="network interface whose traffic is counted")
    arguments = parser.parse_args()
    writer = None
    while True:
        time.sleep(1 - time.time() % 1)
        row = {"time": round(time.time(), 2)} | read_host_cpu() | read_node_usage(arguments.log_directory)
        row |= read_kernel_worker_cpu() | read_pressure() | read_traffic(arguments.interface)
        if writer is None:
            writer = csv.DictWriter(sys.stdout, row, lineterminator="\n")
            writer.writeheader()
        writer.writerow(row)
        sys.stdout.flush()


if __name__ == "__main__":
    main()
