# Buffered and packed secondary records

## Problem

A small overwrite writes five records on each replica: the head, and a tombstone and a new record for both the reference and the hint. The target is 8 µs ([compact-references](compact-references.md)).

## Options

`experiments/large-index/measure-overwrites.sh` with `-references product -chosen`: 4 million keys, uniform overwrites, and all variants at once on a very busy machine. The shorter runs end before the last level is rewritten, so the longer one counts.
The disk was full for 4 s of that one, which repeated some flushes and compactions.

| design | flags | µs, 3 million overwrites | 8 million | table bytes written |
|---|---|---|--:|--:|
| today | | 30.3, 29.9 | 35.5 | 678 |
| **Buffered:** a batch logs its secondary writes as one record. They wait in memory, and enter the memtable in key order, bucket by bucket. | `-buffer 524288` | 20.7, 20.3 | 28.0 | 798 |
| **Packed:** on top of that, a bucket is one value, which Pebble's merge operator updates. 16,384 buckets for each kind. | `-packed` | 17.2, 16.4 | | |
| the same with 4,096 | `-bucket-bits 12` | 15.3, 14.7 | 19.1 | 740 |
| no hints | `-no-hints` | 17.6, 16.3 | 19.4 | 414 |
| only heads | `-references none` | 6.9, 6.6 | 6.6 | 142 |

The packed prototype checks at its end that each key has one reference and one hint. It has no readers and no recovery.

Pebble's options gain little. In one run of 2 million overwrites that included a rewrite of the last level, the defaults took 54.8 µs with a profile, no compression 52.4, blocks of 32 KiB 52.2, and no filters in the last level 47.9.

## Decision

**None was built, and the target is missed.** Heads alone take 6.6 µs, so no design with stored references reaches 8.

- Packing halves the cost. I had estimated 10 µs; the keyed sums, the sorting and the logged copy remain. On `writes` that would be about 1.25 times the score (calculated from the control nodes' share).
- Its price is a second write-ahead structure under the records that decide deletions. Reference lists, `from_hash`, scrubs, rebuilds and salvage would each need the buffer as an overlay, and its drains must be equal on all replicas.
  With 133 million keys, a page of 4,096 has about 800 KB (calculated), which each `from_hash` would read.
- **Omitting the hints gains as much, and is the better next step.** Only tenants that call `from_hash` need them. A tenant could get them at its first call, by a scan like the migration's, and be served by the existing scan of its heads until then.
  That needs a state per tenant that moves with its ranges.
- A reference that starts with only 8 bits of the prefix, and continues with the hash, would need no hint. A search would take 256 seeks, and the list of one of 16,384 placement groups would scan 64 times as much. Rejected on paper.

## A last profile of `writes`

At 14,000/s over streams, the control nodes took 118 µs per operation, the gateway 65 and the storage nodes 36. Of the control nodes' time, apply was 42% (the memtable 15%), flushes and compactions 11%,
the leader's reads of heads 7% ([lookup-misses](lookup-misses.md)), the log 7% and sockets 6%.

Each row is two clusters at once on the same 8 cores, with their generators, 150,000 keys and runs of 12 or 15 s. Steal time was under 1%, but the host was busy, and every run missed the latency limits. Cells are µs per operation.

| change | role | without | with | result |
|---|---|---|---|---|
| `SIOCINQ` as a raw system call, at 7,000/s | gateway | 81, 76, 75, 74 | 71, 66, 66, 65 | **Kept:** 4% more operations per CPU-second. The profile showed only 3% of the gateway, because it omits the runtime's monitor thread, which the call woke. |
| One sum of the key per overwrite, and a prefetch of the tenant's row, in the same runs | control | 118, 121, 116, 116 | 119, 121, 115, 118 | No gain, nor in `BenchmarkGroup`: 73.7, 73.1 and 74.5 µs against 76.6, 72.7 and 74.5. `experiments/index-cpu/key-sum-and-row-prefetch.patch`, against 6046c974. |
| Placement by hash, and so no hints, at 9,000/s | control | 102, 107, 118 | 97, 103, 116 | No gain: the storage nodes took 41, 37 and 46 against 38, 34 and 43. A chosen prefix also makes a round's references adjacent in the memtable. |
| Chosen placements without any hint, which breaks `from_hash`, at 7,000/s | control | 129, 136, 154 | 117, 130, 135 | 5.0, 2.4 and 7.5% more operations per CPU-second. |

The last row bounds hints that only the callers of `from_hash` get. I had expected more from the 45% of the layout benchmark, but apply and compactions are only a quarter of all CPU time.
**That design was not built:** for 5%, it needs a state per tenant in moves, scrubs, rebuilds and salvage, and a first `from_hash` of a large tenant would get 503 until its hints exist, which 33871786 never did.
