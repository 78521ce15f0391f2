# The in-memory body index

## Problem

A node with 10 million bodies may use 64 bytes for each and must serve within 15 s of a restart. Reconciliation lists whole hashes by prefix, so 32 bytes
go to the hash and 12 to the location. The node's hashes fall in about 100 prefixes.

## Options (reasoned, not built)

| Option | Bytes per body | Objection |
|---|--:|---|
| Any structure on the Go heap | 88 or more | The collector lets the heap double. |
| Open addressing, off-heap | 50 to 100 | Doubling leaves it half empty, and stalls readers. |
| B-tree, off-heap | about 64 | Leaves are 69% full; no slack. |
| Truncated hashes | about 20 | Listing would read every footer. |

## Choice

48-byte slots in anonymous mappings, chained from one linear hash table per 12-bit prefix. Only the 4-byte buckets are on the heap. A table grows by one bucket
per insertion, and slots never move, so listing, compaction and scrubbing walk the index in short steps under a read lock. Freed slots are reused but
not returned to the system before a restart.

`BenchmarkRestart` (10 million bodies, page cache dropped, mean of three opens per variant, run one after another on a shared 32-vCPU machine):

| Variant | Open | Bytes per body, with collector headroom |
|---|--:|--:|
| First version | 8.9 s | 57.3 |
| Huge pages after the first 6 MiB | 8.4 s | 57.6 |
| And reading 128 chains in step before inserting | 6.0 s | 57.3 |

Listing one prefix of 100,000 bodies takes 53 ms. TLB misses were the wrong guess: the profile showed about 80% of the time in dependent cache misses,
and only overlapping them helped clearly. A node with 14,000 segments (900 GB) was not run; it needs two reads per segment.
