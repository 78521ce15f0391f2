# The format of the index

## The problem

A key took 175 bytes on each replica, and an overwrite cost a replica 22 µs with its compactions. Lookups slowed down fivefold beyond 990 tables, and read 816 KiB each with a small cache.
The goals were 110 bytes with all records, 8 µs, and about one disk read per lookup with an index 8 times the memory.

| goal | state |
|---|---|
| one read per lookup; no limit of 990 tables | met, on 8 million keys with caches scaled down |
| 110 bytes | 167 with compact heads alone, from 174 in the same measurement. [Compact references](compact-references.md) followed. |
| 8 µs | **missed; unchanged.** No format with a stored reference came near it. |

`experiments/large-index/layout` made the figures below: one Pebble database with the product's options, the 38-byte keys of `certkv bench`, no metadata, and 8.4 million keys, because the disk had no room for more.
Every lookup's result is checked. Variants ran at the same time on 6 cores of a virtual machine whose host withheld 14 to 23% of the CPU, so compare CPU times only within a table.

## Earlier measurements

A prototype on 33871786, one run each:

| record | bytes |
|---|--:|
| head; reference; expiry record, two per TTL | 87.3; 86.5; 52.4 |
| a head of only hash, version and size, without a last-level filter | 74.0 |
| the same with zstd and 16 KiB blocks | 72.5 |
| a reference of 12 bytes, without the key | 12.6 |

With those heads and **no references**, an overwrite fell from 21.9 to 5.0 µs and from 1,868 to 284 written bytes (17 million keys). Sorted ingestion in place of the memtable gave 4.5 µs.
Uniform lookups in 133 million keys, bypassing the page cache:

| block cache | with last-level filters: reads, KiB, CPU | compact heads, without them |
|---|---|---|
| 1,024 MiB | 1.07, 8.5, 169 µs | 1.05, 8.3, 101 µs |
| 256 MiB | 1.72, 56, 207 µs | 1.26, 9.7, 105 µs |
| 64 MiB | 3.36, 816, 1,182 µs | 1.62, 12, 136 µs |

## Table options

**Open tables.** With 4,096 tables, a lookup took 56.5, 52.2 and 51.3 µs with Pebble's limit of 1,000 files, and 18.8, 20.5 and 18.3 µs with 8,000, alternately.
A limit per store would have to divide the descriptors among stores of very different sizes. So a node's stores share one cache of half of `RLIMIT_NOFILE`, and at most 65,536 tables.

**Filters and blocks.** Heads only, 770 MB in 4 layers, one run each. The caches have 8, 2 and 0.5 bytes per key, as 1,024, 256 and 64 MiB have for 133 million keys.

| option | 64 MiB: reads, KiB | 16 MiB | 4 MiB | from the page cache, µs: present, absent | bytes per head |
|---|---|---|---|---|--:|
| last-level filters | 1.02, 8.1 | 1.43, 11.0 | 3.56, 442 | 29.0, **11.8** | 87.3 |
| none | 1.02, 8.1 | **1.08**, 8.6 | **1.67**, 12.2 | 29.0, 26.8 | 86.0 |
| none, 16 KiB blocks | 0.99, 19.7 | 1.06, 21.2 | 1.09, 21.7 | 29.0, 26.3 | 84.3 |
| none, 64 KiB index blocks | 1.02, 8.1 | 1.08, 8.5 | 1.63, 26.3 | 27.1, 26.1 | 86.0 |
| none, no compression | 1.02, 8.1 | 1.08, 8.6 | 1.66, 13.2 | 27.7, 26.7 | 86.3 |

- The plan was to remove the last level's filters. That makes a lookup of an absent key, and so every put of a new key, 15 µs dearer, also in the small stores that most clusters have.
  So the filters are still written, and **read only while a node's tables are at most 16 times its block cache**: up to about 5 GiB with the defaults. They cost 1.25 bytes per record.
- [large-index](large-index.md) had concluded that these filters do not cause the cliff. With its 17 layers the upper levels' filters were enough to cause it. With 4 layers they are not.
- 16 KiB blocks win only with 0.5 bytes of cache per key, and read 2.5 times the bytes otherwise. The default cache grows to 2.6 bytes per key, so the blocks stay at 4 KiB. The growth follows the tables' bytes, and [still suffices](compact-references.md#the-block-cache) with compact references.
- Larger index blocks gain nothing. No compression above the last level gave 36.0 µs per overwrite against 38.4, in one run and within the noise. Keys with metadata would lose by it.
- zstd shrinks today's references from 85.3 to 72.0 bytes, and no other record. Its CPU was not measured.

## Records

| head | bytes, with filter |
|---|--:|
| an encoded `Head` | 87.3 |
| **compact** | **80.1** |
| without flags and the receipts' node ids | 75.3 |

The target of 74 bytes is the last row without a filter. The node ids stay, because a get asks those nodes first: a new member, or one whose third write failed, may lack the body.

| reference | bytes, with filter | with a compact head | overwrite, µs | written bytes |
|---|--:|--:|---|--:|
| storage id, key, size, with an encoded `Head` | 86.5 | 173.8 | 35.5 | 1,860 |
| **the same, with a compact head** | **86.5** | **166.6** | 34.0, 38.4 | 1,882 |
| prefix, 64 bits of the id, key | 59.0 | 139.1 | 25.3, 26.6 | 1,122 |
| storage id, tenant, 64 bits for key and version, size | 50.2 | 130.3 | 26.4 | 1,114 |
| prefix, 64 bits of the id, tenant, 64 bits for key and version, size | 28.7 | 108.8 | 24.2, 18.9, 21.0 | 751 |
| prefix, 64 bits of the id, 64 bits for key and version | 20.0 | 100.1 | 21.3, 21.1 | 525 |
| none | 0 | 80.1 | 6.1, 6.1, 6.5 | 210 |

The overwrites are 4 or 5 million uniform ones, and exclude the keyed hashes. Right after them, a store was 5 to 50% larger than the table says, because its upper levels were full. Listing today's references takes 0.22 µs each.

I expected the time to follow the bytes, so that 19-byte references would come close to 8 µs. They save 40%, and stay at 3.5 times the cost of none. **The number of records sets the time:** a reference adds a tombstone and
an insertion at random places. In a profile with 19-byte references, the memtable's skip list took 39%, or 8 µs by itself, and flushes and compactions 48%.

## Compact heads

| option | result |
|---|---|
| The compact form everywhere | Not built. Gateways, moves between groups of different levels, log entries and the comparison of exports would each need both forms. |
| **Only the database has it, and `HeadCodec` restores the encoded `Head` byte for byte** | Chosen. Encoding takes 0.26 µs, and decoding 0.12 µs for each head that is read from the database, also in lists and scrubs. A cached lookup is unchanged. |

`Encode` decodes its result, and keeps the old form unless that gives the same bytes. So a damaged head, or one in an unforeseen field order, cannot change by being stored.
Fields that the format does not know pass through as protobuf. A placement prefix can use that, at 4 or 5 bytes, or one of 4 reserved flags, at 2.

## The migration

A group that has ever had a head starts it in the entry that raises its level to 3. Its leader then proposes steps of 50 keys, at least 25 ms after the last was applied. The progress is in the ownership record.

| a step names | result |
|---|---|
| a range of keys | Smaller entries. But a damaged leader that lacks heads would name a range of millions, and each replica would have to merge its uncommitted heads into the scan. |
| **the keys; each replica rewrites its own head** | Chosen. The work is bounded, and a damaged leader can only omit keys, which stay readable. |

- A step has no effect during a move or a suspension. For heads that is only caution, since exports are decoded. Continuous moves of one group would delay its migration.
- An idle group has no entry that would raise its level, so the leader proposes an empty one.
- **Salvage replays steps.** It counts every written record as known, so a step would have turned an outdated head into a trusted one; unknown heads are left out. And it compares raw records with stores at later log indexes, so it must apply
  a step even when it cannot apply commands. Reading that code also showed that a skipped entry which raises the level left an outdated ownership marked as known.
  My first fix declared it unknown, which would have lost a readable record of the ranges. It is now applied too.

`experiments/large-index/measure-migration.sh` fills a cluster with 33871786, here with 600,000 keys, and sends 4,000 requests/s to the new release, with all 7 nodes on 3 cores. A SIGKILL of all control nodes interrupts the migration, which resumed.
No answer was wrong, no request failed, and the generator used 0.3 cores. Steal time was at most 2%. Each figure is one run of 8 s, in order, so the caches are warmer in the later ones.

| | get p99, ms | put p99, ms | control cores |
|---|---|---|---|
| at a fixed 10,000 keys/s; the first run includes the reconciliation after the start | 19.6, 8.0, 7.0 | 256, 38, 36 | 1.15, 0.77, 0.51 |
| afterwards | 4.8, 5.2, 5.5 | 36, 36, 38 | 0.33, 0.29, 0.27 |
| again, with the [background budget](background-budget.md) | 8.3, 6.6, 7.5, 6.5 | 44, 39, 40, 39 | 0.73, 0.61, 0.74, 0.56 |
| afterwards | 3.5, 3.4, 6.4 | 35, 34, 41 | 0.35, 0.29, 0.28 |

I expected the budget to remove the disturbance of gets. It did not react to so small a rise: the rate stayed near 9,000 keys/s. It remains as a guard, and may lengthen the pause up to 32 times.
The default is now 2,000 keys/s, so a group of 133 million keys needs at least 18 hours (calculated).
At that rate, with 150,000 keys, the p99 of gets was 4.7, 3.7, 4.0 and 3.4 ms during the migration, and 4.5, 3.2 and 3.4 ms after it. That of puts was 34 to 35 ms, and 37, 34 and 53 ms.

A third of the simulation's seeds start at level 2, upgrade under faults, and migrate one key per second. 60 such seeds passed. Two planted defects are caught: a skipped key, and a step that drops a reference (I4).
These seeds omit the fault that damages log entries: two failed with it, as they must, because entries below level 3 have no checksum.

## The model of compact references

`experiments/reconcile-model` now has both formats, the migration, lists with different keys and a colliding body, beside puts, fences, moves and repair. A compact reference has no key, so it is listed whether or not the group owns it.
With all rules, four scenarios are exhausted without a violation (17.8 million states). `run.sh references` repeats this table.

| removed rule | result |
|---|---|
| lists have both formats | a copy is deleted, in 5 steps |
| one entry deletes the old reference and writes the new one | the same, in 6 |
| every head has its own reference | the same, in 16: a move brings two keys together |
| an import writes references | the same, in 8 |
| lists with different keys are incomplete | the same, in 9 |
| the same, but each list is matched with its own key | safe |
| no conversion during a move | safe: with atomic conversions the rule is redundant |
| **members compare their full storage ids** | durability is lost, in 19 |

- **"Repair pulls every body that matches" is not enough.** A member that holds one of two colliding bodies finds a match, pulls nothing and reports done, and the previous member then drops its copy.
  Members must compare a digest of their matching ids in each pass. Otherwise the risk is that of any collision in 80 keyed bits: 2 × 10⁻⁶ for 2 billion bodies, and 4 × 10⁻⁵ for 10 billion (calculated).
- With "different keys are incomplete", one group with another key stops all collection for ever, since keys never rotate. Matching each list with its own key has no such state, and costs a keyed hash per body and distinct key.

## Stored or derived references

| | stored, 28.7 bytes | derived by a scan of the heads |
|---|---|---|
| bytes per key and replica | 108.8 | 80.1, and 36 while a replica holds the lists: 4.8 GB for 133 million keys |
| overwrite | about 21 µs | about 6 µs |
| at 20,000 writes/s on 5 replicas (calculated) | 2.1 cores | 0.6 cores |
| two lists of 2 billion keys per hour (calculated) | at 0.14 to 0.17 µs per reference: 0.2 cores | at 0.45 to 0.53 µs per head: 0.55 cores |
| the first list of one placement group | 8,000 records: milliseconds | after a whole scan: 65 s of one core, and 11 GB read. An earlier scan of 133 million heads took 95 s. |
| lists | fingerprints; unowned keys included | as today: full ids, sizes, only owned keys |
| `from_hash` | from the reference | needs a stored record, which costs as much as a reference |

Only the scan meets both goals, and it changes no storage node. But it cannot serve `from_hash`, and it delays every repair, so repair would have to start from the members' inventories.
**While `from_hash` works for every value, 8 µs is out of reach with Pebble's memtable.** 110 bytes are not.

## The plan for compact references

[compact-references](compact-references.md) has what was built. They were left for later, because each point below changes a promise or a protocol, and a part of them is not safe alone. In this order, each step is complete by itself:

1. **Fingerprints on the wire, over today's records.** Log a key per group at level 3, with `feature_level`, in `Ownership`; salvage may draw a new one only while step 4 is not done. `ListReferencesResponse` carries it.
   `reconcile` matches each list with its own key, and a list without a known format is incomplete. Lists fall from 36 to about 13 bytes per body.
2. **Pull by fingerprint.** A member asks a source for the ids and sizes of all matches, and then pulls as today. Each pass compares a digest of the matching ids with one other member's.
   A body that no source has is reported by group and fingerprint, so `scheduler/missing.go` must treat ids as opaque.
3. **Free the other readers from the key in the reference.**

   | reader | replacement |
   |---|---|
   | `FindKeys` (`certkv missing`) | The reference names the tenant, whose heads are scanned. That outlasts the 6 s of the call for a large tenant, so it needs a cursor. |
   | `FindLiveHead` (`from_hash`) | The reference has the tenant's serial number, the size and, if there is one, the expiry. That answers it, except for a tenant with unowned heads in the group. Then a match proves nothing, and its owned heads must be scanned. |
   | `AppendReferences` | It lists unowned keys too, which is safe. An import can then list a body that was already collected, so `missing` must confirm by `FindKeys` before it counts one. |
   | `isSecondaryRecordNeeded` (rebuild) | Collect the needed records of the suspect buckets from the heads, and delete the others. |
   | salvage | It can no longer name a key whose head no store or log has. It can count them per tenant. `TestSalvageLosesOnlyKeysThatNoReplicaHolds` and `salvage_omits_readable_keys` rely on those names, and `docs/recovery.md` promises them. |
4. **The record,** under a new kind, so that both formats are listed by two scans. `replaceHead` writes it for every version, also for an expiry update. The leader's copy of a head does not show its format, so until the migration ends it deletes both.
   `rewriteHeads` converts the reference in the same entry. If this lands before format 4 is frozen, a compact head implies a compact reference, which is what the audit needs to know. The model's five deletions become planted defects.

A writer's choice of the placement prefix hides a small body from a search by hash, which then needs a second record of about 25 bytes (estimated). That makes 125 bytes, and five writes per overwrite in place of three.
Before building both, decide whether `from_hash` must work for values of up to 8 KiB. Without that, small values could use the scan, and large ones today's reference.
