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
