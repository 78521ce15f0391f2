# Compact references

## The problem

A reference took 86 bytes, more than its head, and chosen placements added a hint of 15. [index-format](index-format.md) had the goals, 110 bytes per key and 8 µs per overwrite, and a plan.

| value | bytes per key: before, after | µs per overwrite and replica: before; after |
|---|---|---|
| up to 8 KiB, with a chosen placement and a hint | 184, **122** (81.6 + 25.8 + 15.0): missed | 37.8, 41.8, 45.9; **35.0, 35.8, 43.1**: missed |
| from 8 KiB to 1 MiB | 167, **107** (80.1 + 26.5): met | 26.1, 27.6, 24.3; **17.3, 19.8, 18.3**: missed |
| from 1 MiB | 167, unchanged | unchanged |

`experiments/large-index/layout` made these with the product's encoders, 38-byte keys, and no metadata or expiry. A TTL still adds two records of 52 bytes.
The reference has since gained two bytes of the hash ([why](bugs/from-hash-accepts-storage-id.md)), which gives 124.8 with 1 million keys.
The 122 bytes come from 16.8 million keys, and the other sizes from 1 million, which gave 122.7 in their place. The times are from `measure-overwrites.sh`: 4 million keys, 2 million uniform overwrites with their compactions,
and all variants at once on 6 reserved cores of a busy machine, three times. Steal time was under 1%. Larger stores compact more, so 133 million keys will cost more; that was not run.

**The hint is what misses 110 bytes,** and it doubles the time of an overwrite, which has five records in place of three. It exists only so that `from_hash` finds values of up to 8 KiB.

## The record

`prefix | 64 keyed bits of the storage id | tenant serial | 64 keyed bits of the key` maps to the size and the expiry.

| question | options | choice |
|---|---|---|
| the id | 128 unkeyed bits need no key and hardly ever collide, but cost 6 more bytes. 80 unkeyed bits let a tenant craft a collision with 2^32 hashes. | 80 bits, keyed |
| telling keys apart | The version is only 4 bytes, but two groups issue the same ones, and a move brings them together. The plan hashed id, key and version, but the record already starts with the id, and a key has one head. | the key alone |
| the fingerprint key | Random keys make a storage node hash each body once per group. | derived from the receipt key, and logged; groups differ only after a rotation or a salvage |
| large values | Every put from 1 MiB on searches for its hash, and must not scan during a move. Full references remain anyway, for level 2. At a mean size of 90 KB, at most 9% of the keys are that large. | full references from 1 MiB on |
| finding a small value without a hint | One seek per placement group: 16,384 for each miss. | rejected |
| a hint that keeps the key, and a bare reference | About 147 bytes (estimated), but no scan and no unnamed key in a salvage. | rejected |

The plan's first step, fingerprints on the wire over the old records, was skipped. Old records are listed in full, as before, and a list has both parts. So the migration needs no third state.

## Repair

A member matches its own ids against the fingerprints, and sends the fingerprints and a digest of its matches to the other holders. A holder with other matches returns them, with sizes. That one call both names the bodies to pull and
finds a collision, so pulls are unchanged. The tests use a real collision, which `experiments/fingerprint-collision` found after 3 billion hashes.
Lists with different keys are joined, and an id is matched under each key. That matches at least what each list would match alone.

`run.sh references` in `experiments/reconcile-model` has the earlier rules, and two that came up while writing the code:

| rule | without it |
|---|---|
| A missing fingerprint that vanishes from a fresh list counts as deleted only if no range has moved to a group with another key. | A member reports done without the body, and the previous member drops it, in 21 steps. |
| Each previous member that is up must answer the comparison. | The same for a colliding body, in 19. |

My first rule let any one holder stay silent, since each body has two copies. With a lost disk as well, the model lost the last copy in 20 steps. The rule above exhausts that scenario without a loss (5.6 million states).
Its price is that a move waits while a member cannot reach a previous member that is up.

**What remains.** Silent *members* do not block a pass, or a partition between two storage nodes would repeat their audits without end. So after a collision, a lost disk and a silent member at once, the model finds a repair that counts as finished
while one body has a single copy, until the next audit. A previous member that is down is not compared either. Any collision at all has a probability of 2 × 10⁻⁶ among 2 billion bodies (calculated).

The simulation gives its groups two fingerprint keys. Its I4 oracle catches six planted defects within the first four seeds: a migration, an import or a list that omits references, keys that share one,
a member that matches with one key, and a move that loses the key.

`measure-repair.py`: 400,000 bodies on each of 3 storage nodes, the versions in turns, three times, with under 1% of steal time. The last version also has 20 minutes of other changes, among them the order of pulls.

| | time, s | control CPU, s | storage CPU, s |
|---|---|---|---|
| refill of an empty node: full references | 2.6, 2.6, 2.6 | 1.50, 2.29, 1.09 | 2.39, 2.47, 2.33 |
| fingerprints, first version | 3.4, 3.4, 3.2 | 0.36, 0.38, 0.39 | 4.45, 4.55, 4.53 |
| **with fewer hashes** | 2.8, 3.0, 2.8 | 0.61, 0.86, 0.66 | 3.82, 3.66, 3.69 |
| `certkv reconcile`, which also scrubs the index: full references | 2.1, 2.4, 2.4 | 1.38, 1.59, 1.69 | 1.18, 1.25, 1.20 |
| fingerprints, first version | 3.1, 3.1, 3.0 | 2.79, 2.83, 2.73 | 4.85, 4.85, 4.74 |
| **with fewer hashes** | 2.7, 2.7, 2.6 | 2.32, 2.10, 2.37 | 3.58, 3.52, 3.65 |

So the work moved from the few control nodes, whose lists shrink from 36 to 10 bytes per body, to the many storage nodes. I had not expected an audit to cost those four times as much: each body was hashed and looked up twice by its own node,
and once for each other member. Now the deletion reuses the earlier matches, sizes are read only if digests differ, one holder sends an empty member its ids, and the sort handles chosen prefixes. These were measured only together.
An audit still costs three times as much. For 6 billion copies per hour, that is 5 of 1,200 storage cores in place of 1.7 (extrapolated).
A scrub computes up to four keyed sums per head, at 0.19 µs each, which probably explains the control nodes' rise.

## Readers that lost the key

- **`from_hash`** trusts a reference if the group stores no head of that tenant outside what it owns. Otherwise it reads the tenant's owned heads, in steps that take turns with lists. That is exact, but exceeds the deadline beyond roughly 10 million
  keys in a group (estimated), so such a tenant's hits get 503 while a move imports or purges its keys. Misses need no scan.
  A stale reference, which a damaged leader can leave until the next scrub, now lets a tenant copy a value that it has deleted. A full reference is checked against its head.
- **`missing`** scans the tenants that the references name, 262,144 heads per page. The old code did not set `is_truncated` when one group reached its 10,000 keys; it does now.
- **Lists** include unowned keys. The fresh lists before a report of missing bodies omit up to 262,144 of them. Without the bound, such a list could outlast its timeout for a whole large move, and each retry would occupy a scan worker.
  I first sent that option always, and 33871786 refuses unknown fields, which would have hidden missing bodies during an upgrade.
- **A rebuild** marks the needed records and removes the rest, as it does for hints.
- **A salvage** counts the keys that it cannot name, from the usage or else from the references. At first, unreadable references offset the lost heads, and 88 lost keys were reported as none; it now says that the number is unknown. If it loses the ownership record, it must also *keep* level 3: otherwise the next entry would log a new key, under which no stored reference matches.

## The migration

A step converts a head and its reference in one entry. The rate is now what finishes a group in 2 hours, between 2,000 and 20,000 keys/s, so small groups keep the rate at which no disturbance was measurable.
A group of 133 million keys needs at least 2 hours in place of 18 (calculated), and more by the commit latency between its steps. Rates above 2,000 keys/s were not run with references.

`measure-migration.sh` converted 150,000 keys of 33871786 under 4,000 requests/s, and resumed after a SIGKILL of all control nodes. No answer was wrong. The p99 of gets was 4 to 9 ms during the migration and 6 to 21 ms after it, on a busy machine.

## The memtable

Values of up to 8 KiB, one run per row, each against a baseline that ran beside it. Steal time was up to 10%, so only the first two rows differ from the noise.

| variant | µs | baseline |
|---|--:|--:|
| batches of 5,000 overwrites in place of 100 | 33.7 | 50.0 |
| 65,536 keys in place of 4 million | 22.4 | 48.2 |
| a memtable of 4 MiB; 128 MiB | 44.8; 46.5 | 50.0 |
| 4 MiB, with 65,536 keys | 24.8 | 22.4 |
| no compression above the last level | 48.4 | 50.0 |
| `SingleDelete` | 45.8 | 48.2 |
| the same, with 65,536 keys | 21.5 | 22.4 |

The baseline of 50.0 also wrote a profile: flushes and compactions took 57% of the overwrites, the memtable 26%, and the keyed sums about 6%. Batches were sorted already.
Nothing was adopted. Large batches need references to lag behind their heads, with an overlay for every list and a replay after a crash. `SingleDelete` is wrong as soon as a damaged leader's copy causes a second `Set`.

On `writes` with 125,000 keys at 12,000 requests/s, the servers did 5,705, 5,141, 4,880 and 5,278 requests per CPU-second before, and 6,008, 4,750, 5,234 and 5,640 after, in turns: 3% more on average, and within the noise.
The generator shared its cores, steal time was 3%, and both versions missed the latency limits.

## The block cache

The cache grows to 1/64 of the tables, which is now 2.0 bytes per key. With 16.8 million keys and 2 layers, a lookup without the page cache took 1.05, 1.06, 1.08, 1.08 and 1.09 reads with 4.0, 2.6, 1.9, 1.6 and 1.0 bytes of cache per key.
The rule stays: smaller references shrink the cache, but not below what the heads' index blocks need.
