# The cost of a put in an index group

## Problem

Every put is applied on five replicas. Done plainly, each of them reads the old head, the request's earlier result and the tenant's usage, and writes the head,
two reverse index records, the result and the usage: three Pebble reads of about 10 µs and five writes.

## Choices

| Cost | Choice |
|---|---|
| Reading the old head | The leader reads it once, often from the head cache, and puts its version, expiry, hash and size in the entry with the log index of the read. Each replica keeps the last modifying index per key hash (32,768 slots), and reads for itself only if that slot has changed since or it was restored later. Either way gives the same head, so replicas need not agree on the slots. |
| Request results | A pointer-free map in memory; one packed record per entry, deleted by range. A write with bad receipts is logged too, so only apply consults the map. |
| Usage, tombstones, counters | A map in memory; one journal record per entry, with a full checkpoint when the journal is four times the table. |
| Reverse and expiry indexes | Untouched if the hash or expiry is unchanged; otherwise a `Delete`. `SingleDelete` left no tombstone, but [made Pebble panic](bugs/kb32-compaction-panic.md). |

An overwrite is now three Pebble writes and, on a cluster, 0.0002 to 0.005 reads in apply over all replicas. Only the first choice was measured against its alternative.

## Measurements

`go test ./internal/control/index -run - -bench Group -benchtime 400000x -keys N -replicas R`: real hosts and disks in one process, 2,048 writes in flight.
CPU time is the whole process's, with compactions and clients. The machine was shared (load average 17 to 60).

CPU µs per put over five replicas, 200,000 keys, two runs:

| Variant | Overwrite | Insert |
|---|--:|--:|
| Every replica reads the old head | 138, 137 | 130, 127 |
| The leader passes it | 99, 99 | 92, 90 |
| And `L0CompactionThreshold` 12 in place of 4 (adopted) | 91, 92 | 78, 77 |
| And a 256 KiB write buffer for tables (adopted) and no compression (not adopted: 50% more disk) | 87, 86 | 70, 68 |

One replica, 2 million keys, one run, each change alone (overwrite / insert): none 81 / 52; threshold 12: 63 / 31; write buffer 73 / 48; no compression 73 / 54;
16 KiB blocks 70 / 51; 8 MiB memtable 84 / 68; 64 MiB memtable 59 / 44. The guess that a small memtable would win by staying in the CPU cache was wrong.

Building entries on several cores when there is a backlog raised overwrites on 1 million keys from 46,000 and 37,000 to 64,000 and 49,000 a second, for 5% to 10% more CPU.

At 10 million keys, one replica, the default 256 MiB block cache and contended cores: 58,000 inserts/s (35 µs each), 32,000 uniform overwrites/s (86 µs each), 165 bytes of tables per key.
So the target of 50,000 puts/s is missed for uniform overwrites of an index that is much larger than its caches. 35 million keys were not run; they extrapolate to 5.8 GB.

## What is left

Of 14 µs per put and replica at 200,000 keys, 5.3 are memtable insertion (cache misses in the skip list), 3.1 flushes and compactions, and 3.1 apply itself.
Two options were reasoned and not built. Sorting a batch saves only the upper levels of the skip list, which are cached anyway (wrong: see index-cpu.md).
Keeping the reverse index as packed runs would remove two of the three insertions, but writes each reference three times before compaction starts, and the per-byte cost would take back most of the gain.
