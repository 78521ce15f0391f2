#!/usr/bin/env python3
"""One of an index group's 3 replicas has a wrong head, and another voter is down. Fails unless, after a scrub,
the other keys are readable, and the wrong head is not served.

The script changes one byte of an entry in a stopped follower's log and recomputes the frame's checksum, as a bit flip in memory
before the write would. CERTKV_OMIT_TRIGGER=1 leaves the log intact. With --all-voters the third voter stays up, and with
--empty-voter it restarts on an empty directory after the scrub. With --wrong-leader the damaged replica leads.
"""
import glob
import os
import struct
import sys
import time

from cluster import FIRST_INDEX_GROUP, Cluster, are_all_correct, assert_behavior, make_values, require_setup, run_scenario, wait_until

IS_TRIGGER_OMITTED = os.environ.get("CERTKV_OMIT_TRIGGER") == "1"
MARKER = b"application/x-marker-0"
CORRUPT_MARKER = b"application/x-marker-1"
# The layout of internal/control/consensus/wal/format.go.
LOG_MAGIC, FILE_HEADER_BYTES, FRAME_HEADER_BYTES, FRAME_ALIGNMENT, CHECKSUM_OFFSET = b"CKVW", 56, 16, 8, 12
OBSERVATION_SECONDS = 15


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def find_marked_frames(directory):
    """Yields the path, offset and bytes of each log frame that contains MARKER."""
    for path in glob.glob(f"{directory}/replicas/log/*"):
        with open(path, "rb") as file:
            data = file.read()
        offset = FILE_HEADER_BYTES
        while data.startswith(LOG_MAGIC) and offset < data.rfind(MARKER):
            frame_size = FRAME_HEADER_BYTES + struct.unpack_from("<I", data, offset + 8)[0]
            if MARKER in (frame := data[offset:offset + frame_size]):
                yield path, offset, frame
            offset += frame_size + -frame_size % FRAME_ALIGNMENT


def corrupt_log(directory):
    for path, offset, frame in list(find_marked_frames(directory)):
        header, payload = frame[:CHECKSUM_OFFSET], frame[FRAME_HEADER_BYTES:].replace(MARKER, CORRUPT_MARKER)
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), header + struct.pack("<I", compute_crc32c(header + payload)) + payload, offset)


def get_leader(cluster):
    leaders = {}
    require_setup(wait_until(lambda: leaders.update(cluster.get_leaders()) or leaders.get(FIRST_INDEX_GROUP), 60), "the index group has no leader")
    return leaders[FIRST_INDEX_GROUP]


def check_scenario(checks_writes=False):
    with Cluster() as cluster:
        values = make_values("key", 20)
        cluster.client.load_values(values)
        wrong_name = min(set(cluster.control_names) - {get_leader(cluster)})
        directory = cluster.get_data_directory(wrong_name)
        cluster.client.load_value("marked", "value", {"Content-Type": MARKER.decode()})
        require_setup(wait_until(lambda: any(find_marked_frames(directory)), 60), f"the log of node={wrong_name} lacks the marked put")
        cluster.kill_nodes(wrong_name)  # Its store is not flushed, so the next start applies the entry again.
        if not IS_TRIGGER_OMITTED:
            corrupt_log(directory)
        cluster.start_nodes(wrong_name)
        time.sleep(3)  # Until then the status may describe the previous process.
        cluster.require_healthy()
        if "--wrong-leader" in sys.argv:
            cluster.elect_leader(FIRST_INDEX_GROUP, wrong_name)
        third_name = min(set(cluster.control_names) - {wrong_name, get_leader(cluster)})
        if "--all-voters" not in sys.argv:
            cluster.kill_nodes(third_name)
        cluster.client.wait_for_reads(values, OBSERVATION_SECONDS)  # A scrub that the leader starts by itself may already have ended.
        cluster.run_reconciliation()
        time.sleep(5)  # The replicas scan their stores and exchange digests.
        if "--empty-voter" in sys.argv:
            cluster.remove_data_directory(third_name)
            cluster.start_nodes(third_name)
            time.sleep(5)
        read_counts = cluster.client.wait_for_reads(values, OBSERVATION_SECONDS)
        assert_behavior(are_all_correct(read_counts), f"{OBSERVATION_SECONDS} s after the scrub, with a majority of the voters running: reads={read_counts}; "
                        f"health={cluster.get_status().get('health')}")
        marked = cluster.client.get_key("marked")
        is_intact = marked.status == 200 and marked.headers["Content-Type"] == MARKER.decode()
        assert_behavior(is_intact or marked.status == 503, f"key=marked has status={marked.status} headers={dict(marked.headers)}")
        if checks_writes:
            cluster.client.assert_writable("after the scrub, with a majority of the voters running")
        return f"the group serves its keys after the scrub; key=marked has status={marked.status}; leader={get_leader(cluster)} {wrong_name=}"


if __name__ == "__main__":
    run_scenario(check_scenario)
