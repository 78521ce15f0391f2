#!/usr/bin/env python3
"""Checks that 2,000 slow downloads and 500 slow uploads of 25 MiB through the first gateway all finish.

Each takes 1 to 3 minutes. The gateway needs 14 GiB for temporary files.
"""

import asyncio
import collections
import json
import random
import sys
import time
import urllib.parse

from gateway_client import ENDPOINTS, TLS_CONTEXT, create_tenant, report_violation

DOWNLOAD_COUNT, UPLOAD_COUNT = 2000, 500
TENANT_COUNT, VALUE_COUNT = 5, 20
VALUE_BYTES, STEP_BYTES = 25 << 20, 256 << 10
START_SECONDS, MIN_SECONDS, MAX_SECONDS = 10, 60, 180


async def pace_offsets(duration_seconds):
    start = time.monotonic()
    for offset in range(0, VALUE_BYTES, STEP_BYTES):
        await asyncio.sleep(start + duration_seconds * offset / VALUE_BYTES - time.monotonic())
        yield offset


async def start_request(method, token, key, content_length):
    url = urllib.parse.urlsplit(ENDPOINTS[0])
    reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=TLS_CONTEXT if url.scheme == "https" else None)
    writer.write(f"{method} /v1/keys/{key} HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {token}\r\n"
                 f"Content-Length: {content_length}\r\nConnection: close\r\n\r\n".encode())
    return reader, writer


async def read_success_header(reader):
    header = await reader.readuntil(b"\r\n\r\n")
    if not header.startswith(b"HTTP/1.1 200"):
        raise ValueError(f"{header[:12]}: {await reader.read()}")


async def upload_value(token, key, value, duration_seconds):
    """Returns the hash that the gateway has stored."""
    reader, writer = await start_request("PUT", token, key, VALUE_BYTES)
    async for offset in pace_offsets(duration_seconds):
        writer.write(value[offset:offset + STEP_BYTES])
        await writer.drain()
    await read_success_header(reader)
    stored_hash = json.loads(await reader.read())["hash"]
    writer.close()
    return stored_hash


async def check_download(token, key, value, duration_seconds):
    reader, writer = await start_request("GET", token, key, 0)
    await read_success_header(reader)
    async for offset in pace_offsets(duration_seconds):
        if not value.startswith(await reader.readexactly(STEP_BYTES), offset):
            raise ValueError(f"wrong bytes after offset {offset}")
    writer.close()


async def check_transfer(index, token, key, value, expected_hash, counts):
    generator, kind = random.Random(index), "download" if index < DOWNLOAD_COUNT else "upload"
    await asyncio.sleep(generator.uniform(0, START_SECONDS))
    duration_seconds = generator.uniform(MIN_SECONDS, MAX_SECONDS)
    try:
        if kind == "download":
            await check_download(token, key, value, duration_seconds)
        elif (actual_hash := await upload_value(token, f"upload-{index}", value, duration_seconds)) != expected_hash:
            raise ValueError(f"hash is {actual_hash}; expected {expected_hash}")
        counts[f"complete {kind}s"] += 1
    except (OSError, EOFError, ValueError) as error:
        report_violation(counts, f"{kind} {index}: {error!r}")


async def run_transfers():
    tokens, items, counts = [create_tenant("slow")[1] for _ in range(TENANT_COUNT)], [], collections.Counter()
    for key in range(VALUE_COUNT):
        item = tokens[key % TENANT_COUNT], key, random.Random(key).randbytes(VALUE_BYTES)
        items.append((*item, await upload_value(*item, 0)))
    await asyncio.gather(*(check_transfer(index, *items[index % VALUE_COUNT], counts) for index in range(DOWNLOAD_COUNT + UPLOAD_COUNT)))
    print(dict(sorted(counts.items())))
    return counts["violations"] > 0


if __name__ == "__main__":
    sys.exit(asyncio.run(run_transfers()))
