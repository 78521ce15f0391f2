#!/usr/bin/env python3
"""Writes a CSV row of this host's cumulative resource usage to standard output every second, until it is terminated."""

import argparse
import contextlib
import os
import pathlib
import time

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


def read_node_usage(log_directory):
    """Returns the CPU seconds and resident bytes of the running nodes that control-host.sh started."""
    ticks = pages = 0
    for pid_file in log_directory.glob("*.pid"):
        try:
            fields = pathlib.Path("/proc", pid_file.read_text().strip(), "stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
            pages += int(fields[21])
        except (OSError, IndexError):
            continue
    return ticks / TICKS_PER_SECOND, pages * PAGE_BYTES


def read_host_cpu_seconds():
    """Returns the busy and the stolen CPU seconds of all cores."""
    with open("/proc/stat") as stat:
        user, nice, system, _, _, irq, softirq, steal = map(int, stat.readline().split()[1:9])
    return (user + nice + system + irq + softirq) / TICKS_PER_SECOND, steal / TICKS_PER_SECOND


def read_kernel_worker_cpu_seconds():
    """Returns the CPU seconds of the kernel workers, which run the storage nodes' asynchronous syncs."""
    ticks = 0
    for path in pathlib.Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, _, fields = path.read_text().rpartition(")")
            if "(kworker/" in name:
                ticks += sum(map(int, fields.split()[11:13]))
    return ticks / TICKS_PER_SECOND


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_directory", type=pathlib.Path)
    parser.add_argument("interface", help="network interface whose traffic is counted")
    arguments = parser.parse_args()
    statistics = pathlib.Path("/sys/class/net", arguments.interface, "statistics")
    print("time,node_cpu_seconds,node_resident_bytes,host_cpu_seconds,stolen_cpu_seconds,received_bytes,sent_bytes,received_packets,sent_packets,kernel_worker_cpu_seconds")
    while True:
        time.sleep(1 - time.time() % 1)
        traffic = [int((statistics / name).read_text()) for name in ("rx_bytes", "tx_bytes", "rx_packets", "tx_packets")]
        print(int(time.time()), *read_node_usage(arguments.log_directory), *read_host_cpu_seconds(), *traffic, read_kernel_worker_cpu_seconds(), sep=",", flush=True)


if __name__ == "__main__":
    main()
