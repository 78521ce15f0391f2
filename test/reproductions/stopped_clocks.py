"""Emulates the suspension of a machine and the pause of a virtual machine. Needs x86-64, root and a binary with symbols.

SIGSTOP alone lets every clock advance. So the Go runtime's pointer to the vDSO's clock_gettime is redirected to a stub
that subtracts the pause from CLOCK_MONOTONIC, and optionally from CLOCK_REALTIME. The process reads CLOCK_BOOTTIME only
as a difference from its first reading, so advancing that reading stops this clock.
"""
import contextlib
import functools
import http.client
import os
import platform
import signal
import struct
import subprocess
import time
from dataclasses import dataclass

from cluster import require_setup

POINTER_SYMBOL = "runtime.vdsoClockgettimeSym"
STUB_SYMBOL = "runtime.debugCallV2"  # Only a debugger calls it.
BOOT_TIME_SYMBOL = "github.com/corvane/certkv/internal/platform/bootclock.startBootTime"
TABLE_OFFSET = 64  # The stub is followed by the seconds to subtract from each clock, by its id.


@dataclass(frozen=True)
class PauseKind:
    description: str
    stops_boot_clock: bool
    stops_wall_clock: bool


SUSPENSION = PauseKind("a suspension", stops_boot_clock=False, stops_wall_clock=False)
PAUSE_WITH_WALL_STEP = PauseKind("a pause after which the wall clock steps at once", stops_boot_clock=True, stops_wall_clock=False)
PAUSE_OF_ALL_CLOCKS = PauseKind("a pause of all clocks", stops_boot_clock=True, stops_wall_clock=True)


@functools.cache
def read_symbols(binary):
    lines = subprocess.check_output(["nm", "--defined-only", binary], text=True).splitlines()
    return {name: int(address, 16) for address, _, name in (line.split(maxsplit=2) for line in lines)}


def build_stub(vdso_address):
    call = (b"\x57\x56\x56"                             # push rdi; push rsi; push rsi
            + b"\x48\xb8" + vdso_address + b"\xff\xd0"  # mov rax, vdso_address; call rax
            + b"\x5e\x5e\x5f"                           # pop rsi; pop rsi; pop rdi
            + b"\x83\xff\x01\x77\x10"                   # cmp edi, CLOCK_MONOTONIC; ja ret
            + b"\x89\xff\x48\x8d\x0d")                  # mov edi, edi; lea rcx, [rip + table]
    subtraction = b"\x48\x8b\x0c\xf9\x48\x29\x0e\xc3"   # mov rcx, [rcx + 8 * rdi]; sub [rsi], rcx; ret
    return (call + struct.pack("<i", TABLE_OFFSET - len(call) - 4) + subtraction).ljust(TABLE_OFFSET + 16, b"\0")


def set_clocks_back(cluster, name, wall_seconds=0, monotonic_seconds=0, boot_seconds=0):
    """The node must be stopped at the first call."""
    symbols = read_symbols(cluster.binary)
    stub_address = symbols[STUB_SYMBOL]
    with open(f"/proc/{cluster.processes[name].pid}/mem", "r+b", buffering=0) as memory:
        def add_to_integer(address, increment):
            (value,) = struct.unpack("<q", os.pread(memory.fileno(), 8, address))
            os.pwrite(memory.fileno(), struct.pack("<q", value + increment), address)

        pointer = os.pread(memory.fileno(), 8, symbols[POINTER_SYMBOL])
        if pointer != struct.pack("<Q", stub_address):
            os.pwrite(memory.fileno(), build_stub(pointer), stub_address)
            os.pwrite(memory.fileno(), struct.pack("<Q", stub_address), symbols[POINTER_SYMBOL])
        add_to_integer(stub_address + TABLE_OFFSET, wall_seconds)
        add_to_integer(stub_address + TABLE_OFFSET + 8, monotonic_seconds)
        if BOOT_TIME_SYMBOL in symbols:  # Release 33871786 does not read this clock.
            add_to_integer(symbols[BOOT_TIME_SYMBOL], boot_seconds * 10**9)


@contextlib.contextmanager
def pause_machines(cluster, names, seconds, kind):
    """Runs the block while the nodes are stopped, and resumes them after `seconds`."""
    require_setup(platform.machine() == "x86_64", f"machine={platform.machine()}; expected x86_64")
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
        os.waitpid(cluster.processes[name].pid, os.WUNTRACED)
    resume_time = time.monotonic() + seconds
    for name in names:
        set_clocks_back(cluster, name, seconds * kind.stops_wall_clock, seconds, seconds * kind.stops_boot_clock)
    try:
        yield
    finally:
        time.sleep(max(0, resume_time - time.monotonic()))
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)


def read_status(connection):
    """Closes a connection of open_raw_request, whose request waited through a pause."""
    with connection:
        response = http.client.HTTPResponse(connection)
        response.begin()
        return response.status


def open_changes(cluster):
    """Returns the connections of one change of each kind that has no X-Write-Deadline, by description."""
    return {
        "put": cluster.client.open_raw_request("PUT", "/v1/keys/order", "Content-Length: 3", body=b"old"),
        "delete": cluster.client.open_raw_request("DELETE", "/v1/keys/order"),
        "admin change": cluster.admin.open_raw_request("POST", "/v1/admin/tenants", "Content-Length: 15", body=b'{"name":"late"}'),
    }


def list_applied_changes(cluster, connections):
    """Takes the result of open_changes. The key "order" had the value "first"."""
    applied = [description for description, connection in connections.items() if read_status(connection) < 300]
    if cluster.client.wait_for_reads({"order": "first"}) != {"correct": 1}:
        applied.append("a write of the key")
    return applied
