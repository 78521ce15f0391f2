# The head cache of an index group's leader

## Problem

A lookup runs on the RPC reader, so it must never wait for the disk, and a Pebble read costs 10 µs or more. The cache must stay linearizable while entries are applied.

## Options

Reasoned, not measured.

| Option | Judgement |
|---|---|
| A general cache library | Pointers per entry for the garbage collector, and writes on each hit. |
| One lock around the database commit and the cache | A Pebble write stall would block the RPC reader. |
| No lock around the commit; invalidate before, fill after | A miss could read a newer database than the published ownership and time, and report a moved key as absent. |
| **Two locks** | Database readers wait for a commit. Cache readers wait only for the update of the cache and the state, which is one step. |

Records are appended to 128 KiB chunks and evicted in that order, behind a map from key hash to position. A hit writes nothing and copies nothing.
A hot key is read again once per cycle of the ring. A head is added only if its hash slot shows no modification since it was read.
Every change of a head, including imports and purges, updates the cache, and ownership is checked on each lookup, so a range move need not clear it.

## Measurements

CPU per key, 16 keys per lookup, on a shared machine (`BenchmarkGroup`):

| Read | Cost |
|---|--:|
| Hit, uniform over 100,000 cached keys | 0.5 to 0.8 µs; up to 1.7 µs with compactions running |
| Uniform over 1, 2 and 10 million keys | 5, 10 and 32 µs |
| Absent key, not cached | 6 to 10 µs |
| Listed key | 0.8 to 1.5 µs |
| Listed reference | 0.4 to 0.7 µs |

The goal for a hit was 0.3 µs. Two dependent memory accesses, to the map and to the record, take over 60% of the time. Skewed traffic should do better; that was not measured.

Pebble has no option to read without filling its block cache. Reference scans rely on that cache's scan resistance, and run on a quarter of the cores at half duty.
Their effect on foreground latency was not measured.
