# Streamed gets and spooled uploads

**Problem.** A transfer held its whole value for as long as its client took. Three tenants with 12 connections each at 320 KiB/s used up the 512 MiB budget,
and a fourth tenant's requests failed. A download at 130 KiB/s was cut off, and a range of 1 KiB moved 25 MiB between nodes.

The options in these tables were reasoned, and only the chosen ones were built.

## Verification

| option | verdict |
|---|---|
| The library's `bao` encoding | Twice the hashes, and it copies all input once more. |
| A second hash list in the head | Changes the index and the receipts, and old heads have none. |
| **Chosen:** the chaining values of 64 KiB subtrees, sent whole with the first range | 12.5 KiB for 25 MiB. They merge to the hash that heads have, so they need no checksum, and a put computes them at no cost. |

- They have blocks of their own behind a large body, so writing them again cannot damage data. Bodies get their own file above 1 MiB, not from 2 MiB, so that whatever
  exceeds one piece has them. A segment's record is unchanged, and a range of such a body costs its node a whole read.
- Pieces, not bodies, are cached and shared. A slow client would keep a whole cached body alive after its eviction, and filling the cache would need 25 MiB per download.
- Responses and a timer drive a fetch. If its first task did, a slow client's read-ahead would not be hedged, and the other gets of that piece would wait for that client.

## Slow clients

- A blocked write cannot give its buffer back, and `crypto/tls` fails for good after a write timeout. So the socket keeps the rest of one record and hides the timeout.
- A slow client looks fast whenever its socket has drained. Reading ahead at each such burst would discard up to 1 MiB each time, so it stays at one chunk for 4 MiB.
- The kernel held 3.5 MB of unsent bytes for one slow download. `TCP_NOTSENT_LOWAT` limits that to 256 KiB.
- An upload arrives in chunks, so a timer can move it to a file while the reader is blocked. It reserves disk space for its whole size, and can then always arrive.
- The first version forgot bulk gets: of 30 slow ones of 24 MiB, some got 503. They and list pages now spill too, and all 30 finish.

`test/soak/check-slow-clients.py`, one run with default settings and the temporary files in a memory file system: 2,000 downloads and 500 uploads of 25 MiB all finished.
The gateway's resident memory peaked at 1.18 GiB, its 1 GiB cache included, and the files at about 7 GiB. The first client had a thread per transfer, and timed out by itself.

## Slow uploads and stored results

A repeat must find the first attempt's result when its last byte arrives, so the retention bounds the upload time of a write with an `Idempotency-Key`.

| option | verdict |
|---|---|
| Poll for the result during the upload | No time limit, but a new protocol that must survive range moves. |
| Commit only if the key's version is unchanged | A put and a delete restore the absent state, so the repeat would apply. |
| **Chosen:** retain for 16 KiB/s, not 256, and refuse a slower write that has a key | About 80,000 more results, of 57 bytes, per GB/s of such puts (computed). |

Every write probes each 8 s bucket of results, and 28 minutes would be 200 buckets. So long retentions are rounded up, which keeps them under 50.

## Roofline and speed

Disk times come from `fio --direct=1 --fdatasync=1` at depth 1, one run of 1 s each on a shared disk. The totals are computed, not run, and leave out wakeups and the index.
Earlier unit costs give 1.2 µs per KiB of a get (2 cipher passes, 1 hash, 2 sends) and 3.2 µs for a put (6 cipher passes, 4 hashes, 3 checksums, 4 sends).

| size | read: elapsed / CPU, µs | synced write: elapsed / CPU, µs | cold get, CPU µs | unbatched put of 3 copies, CPU µs |
|---|--:|--:|--:|--:|
| 1 KiB (one block) | 67 / 28 | 426 / 87 | 30 | 270 |
| 90 KB | 330 / 49 | 453 / 89 | 150 | 550 |
| 4 MiB | 5,351 / 410 | 5,726 / 1,075 | 5,300 | 16,000 |
| 25 MiB | 50 pieces of 818 / 67 | 23,833 / 4,075 | 34,000 | 94,000 |

Streaming by itself gains little. These are single runs of `cold` with 9,000 keys at 3,000 requests/s, on 6 cores of a busy machine with a shared disk.
All missed the limits, and both runs of the new builds were profiled.

| | operations per CPU-second | gateway / control / storage, µs | small get p50 / p99, ms | cache hits |
|---|--:|--:|--:|--:|
| 33f4980 | 902 | 497 / 231 / 381 | 2.1 / 36.4 | 45% |
| | 871 | 528 / 234 / 386 | 1.8 / 28.9 | 30% |
| | 900 | 501 / 230 / 379 | 1.7 / 14.8 | 30% |
| | 897 | 513 / 238 / 364 | 1.5 / 13.4 | 41% |
| 849f0aa | 951 | 416 / 224 / 412 | 6.0 / 31.6 | 33% |
| e2dd8d7 | 966 | 418 / 211 / 406 | 5.1 / 37.9 | 30% |

**Hit rate.** Pieces and per-tenant cache keys were suspected, but 33f4980 varies as much. The class of small bodies grows in steps of 2.25 MiB, and a 32 MiB cache
offered it 1 MiB more than it used. So it kept whatever size it had when the cache filled: 4.5 MiB of its share of 12.8 in a unit test.

**Median.** 3,000 requests/s is where [pacing](event-loop.md) starts. An uncached get then waits for a tick three times, and for the lookup interval.

**Profile** of e2dd8d7, all roles: socket sends 15%, receives 5%, file reads 9% (6% through the page cache), the Go scheduler and its monitor 14%, copies in user space 7%,
AES-GCM 6% and BLAKE3 3%. The largest copies are those into and out of `crypto/tls` records. Upload buffers above 64 KiB are pooled already.
Not tried: reads without a goroutine handoff, and direct reads of ranges that the page cache has evicted before.

The cache now offers the small class at least one step of growth. Three runs of `cold` with it had 57% hits and 1,167 to 1,212
operations per CPU-second; they did not alternate with the old build.

## Ranges after an upgrade

One run on a busy machine, with the cluster in a memory file system, so no time includes a disk. Each body got 20 uncached ranges of 1 KiB, and then a whole get.

| body | sent per range | first range, ms | median and maximum of the others, ms | first byte of the whole get, ms |
|---|--:|--:|--:|--:|
| 25 MiB | 64 KiB | 2.8 | 2.4, 4.1 | 3.3 |
| 25 MiB, stored by 33f4980 | 70 KiB | 113 | 2.4, 3.0 | 16.7 |
| 1.9 MB, stored by 33f4980 | 70 KiB | 8.2 | 3.8, 10.7 | 5.4 |

The first range of an old body computes its subtree hashes, unless the scrub has. A body in a segment stores none, so each range does. The cause of the 16.7 ms is unknown.

On a disk at 93f097c, with 40 ranges over 4 bodies per row and a busy machine:

| 25 MiB body | sent per range | slowest first range, ms | median and maximum of the others, ms | first byte, ms |
|---|--:|--:|--:|---|
| new | 64 KiB | 9.8 | 2.2, 7.9 | 3.8, 12.9, 4.6, 5.9 |
| stored by 33f4980 | 75 KiB | 164 | 2.4, 7.3 | 5.0, 4.4, 3.9, 7.2 |
| the same after a scrub | 64 KiB | 3.9 | 2.0, 14.7 | 3.7, 4.1, 4.8, 4.6 |

## Slow uploads and the fair share

Two later runs of `check-slow-clients.py` failed: 1,092 transfers on overloaded cores, whose log was not kept, and 40 uploads on 10 exclusive ones.
The start of 2,000 downloads congests the gateway, and each upload was then charged its 25 MiB at once. 100 of them exceeded a tenant's share, and got 503 after 4.5 s.

| option | verdict |
|---|---|
| Always charge on arrival | A flood's refused uploads would each be received first. |
| Charge the first MiB before it is read | A slow client fills its socket during that wait, and then looks fast. |
| **Chosen:** read 1 MiB; charge at once if that took under 200 ms, and otherwise on arrival | All 2,500 finished, in one run. The gateway's resident memory was at most 1.3 GB, with its cache. |
