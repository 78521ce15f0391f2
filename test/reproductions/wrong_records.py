"""Changes one byte of a head in a stopped node's table and recomputes the checksums, as a bit flip in memory before the flush would."""
import struct
import time
import zlib

from cluster import require_setup
from crc32c import compute_crc32c

# No part of it repeats, so compression leaves it literal.
MARKER = b"qzjx/wvkp-0"
CORRUPT_MARKER = b"qzjx/wvkp-1"
PAGE_BYTES = 4096


def corrupt_table(path):
    """Changes MARKER in a Pebble table and recomputes its checksums. Returns whether the table had MARKER."""
    with open(path, "rb") as file:
        data = bytearray(file.read())
    if MARKER not in data:
        return False
    start, end, checksum = 0, 0, 0
    while start <= data.rfind(MARKER):  # A block ends where the masked CRC-32C of its bytes follows.
        checksum, end = compute_crc32c(data[end:end + 1], checksum), end + 1
        require_setup(end < len(data), f"table={path} has no block that starts at offset={start}")
        if data[end:end + 4] == mask_checksum(checksum):
            block = data[start:end].replace(MARKER, CORRUPT_MARKER)
            data[start:end + 4] = block + mask_checksum(compute_crc32c(block))
            start, end, checksum = end + 4, end + 4, 0
    pages = b"".join(struct.pack(">I", zlib.crc32(data[offset:offset + PAGE_BYTES])) for offset in range(0, len(data), PAGE_BYTES))
    with open(path, "wb") as table_file, open(path.removesuffix(".sst") + ".crc", "wb") as checksums_file:
        table_file.write(data)
        checksums_file.write(struct.pack(">I", zlib.crc32(pages)) + pages)
    return True


def mask_checksum(checksum):
    return struct.pack("<I", ((checksum >> 15 | checksum << 17) + 0xA282EAD8) & 0xFFFFFFFF)


def corrupt_marked_head(cluster, name, is_trigger_omitted=False):
    """Puts the key "marked" with the content type MARKER, and restarts node `name` with CORRUPT_MARKER in its place."""
    cluster.client.load_value("marked", "value", {"Content-Type": MARKER.decode()})
    time.sleep(3)  # The follower applies the put.
    cluster.stop_nodes(name)  # It flushes its store.
    if not is_trigger_omitted:
        corrupted_paths = list(filter(corrupt_table, cluster.find_index_files(name, "*.sst")))
        require_setup(corrupted_paths, f"the tables of node={name} lack the marked head")
    cluster.start_nodes(name)
    time.sleep(3)  # Until then the status may describe the previous process.
    cluster.require_healthy()
