# Finding and replacing a damaged replica

## The problem

Three targeted faults broke 33f4980 while its status stayed healthy.

- One flipped bit in the MANIFEST of a store built from a snapshot gave 404 for live keys, and collection then deleted up to 18,000 of 24,000 bodies. Pebble takes any
  invalid record for a torn write and ignores the rest. The applied index is in a snapshot's first table, so the shortened store looked current.
- Nothing read cold index blocks, so one flipped bit on each voter in turn destroyed a group.
- A truncated table gives `io.EOF`, which Pebble does not report as corruption. The leader kept answering 503.

The options below were compared by reasoning and by fault tests. [safety-cost.md](safety-cost.md) has their CPU cost.

## The set of tables

| option | result |
|---|---|
| Ingest a snapshot's tables in one MANIFEST record | Every prefix of the MANIFEST is then consistent, but `pebble.Open` still deletes the tables of a dropped tail, which a salvage needs. It does not protect existing stores. |
| Refuse every invalid record | A power loss on all nodes could tear every last record, and would destroy the group. It misses a truncation between records. |
| Keep the list of tables in the write-ahead log | It needs a log record per flush and compaction, ordered against Pebble's own commit. |
| **Record the synced length beside the MANIFEST** | One more small fsync per flush or compaction separates torn writes from damage, before Pebble touches a file. |

A store without a length file, as 0.1.0 wrote it, falls back to the second option.

## The digest

A digest that is updated on apply must subtract the old value of each key. Apply does not read those: the leader ships previous heads in the entry, and results and
journal records go by range deletion. Such a digest also describes what was written, not what can be read, so it is correct on a replica that has lost a table. The scan
is needed either way. So the scan is the only source: a log entry marks the index, each replica takes a Pebble snapshot there, and hashes it in key order. Writes pay nothing.
In exchange, a wrong record with a valid checksum is found only by the next scrub.

The state machines must now write identical bytes on all replicas, also across an upgrade. The simulation scrubs at random times and fails if an intact replica is replaced.

An iterator reads from the block cache, and skips filters and shadowed blocks. The scrub therefore first opens each table by itself, drops its cached pages and verifies every
block. That also keeps the damage latent, which matters: a failed read in the database empties the replica at once, and two of three replicas that become empty
together cannot rejoin. Without a majority of readable stores, the unreadable ones are replaced one per scrub. If all are unreadable, none is.

Every replica sends its digest to all others and decides only about itself. A verdict by the leader would need a further message and would not survive an election.

## Snapshots

The first plan was a digest of the chunks, compared by the receiver. That checks the transport, which TLS already does. The real danger is a wrong leader that copies its
state to a lagging follower: the two then outvote the intact third. So a snapshot waits for a new scrub in which a second voter has the leader's digest. That delays a
recovery by one unpaced scan. Holding back only the last chunk would overlap the two, but needs transfers that outlast their timeout.

If the receiver is needed for a quorum, no scrub entry can commit, and refusing would turn two ordinary crashes into an outage. The snapshot then starts, and the sender
announces the copy as unconfirmed, so that the pair counts as one digest. The wait for a second digest was first 10 s, which stalled
voter changes behind a follower that cannot apply. It is now 2 s plus three times the leader's own scan.

That mark and the conflicts were first only in memory. After a restart the pair outvoted the intact replica. Both are now a record of the store, which a snapshot
carries to its receiver. Having peers report them back would not survive a restart of all nodes.

## A leader in doubt

A leader kept serving while its digest conflicted with a voter's. Refusing at any conflict would let one wrong follower stop a group of five until a majority has scanned,
so it refuses only while no independent voter has its digest. The cost: with one of three voters down and another one wrong, the group serves only [gets on which both replicas agree](bugs/majority-reachable-but-unavailable.md).

## A removed directory

An open log file stays writable after its removal, so the node kept acknowledging entries that no restart would find. Each sync of the log is now followed by a `stat` that
compares the inode. A check on a timer alone would leave a window of false acknowledgements.

## A snapshot is not a second opinion

The simulation lost live bodies to one replica without references. That replica led, and sent a snapshot while the intact voter was unavailable.
The receiver then supplied the second reference list. In another seed the damage fell between the gate's scrub and the snapshot, so the copy even counted as confirmed.

Now every receiver is unconfirmed until a later scrub, which starts as soon as enough voters respond. Until then it lists no references, and confirms no export, drop or purge.
This costs one more scrub per snapshot, and collection waits while fewer than two independent replicas run. A shorter permit was rejected: the scan itself leaves the same window.
At first only the sender asked for that scrub, and 1 seed in 300 removed the sender first; the receiver now announces itself.

## Equal copies of a wrong store

In simulation seed 187 (1 of 400), a leader without references sent snapshots to both other voters in turn. Three equal digests then confirmed the copies, and
collection deleted live bodies. Refusing unanimity would leave a group unconfirmed for good after two ordinary replacements. So the scrub now has evidence of its own:
heads and references cancel in one sum, and a store with another sum mixes its replica id into its digest. It then conflicts with every voter, and the existing rules apply.

## Wrong copies of previous heads

That sum caused an outage of its own. Followers take the previous head of a put from the leader. If the leader has lost it, all of them keep the old reference and count the key twice,
so the next scrub found every store inconsistent, and the group refused until a salvage. The options were compared by reasoning:

| option | result |
|---|---|
| Followers read each previous head | It adds a random read per write to the apply loop of every replica, for a fault that a checksum almost always catches. |
| Ignore surplus references | A lost head leaves the same trace as a put and a delete through that leader. The followers also differ, because each reads some heads itself, after a restart or a collision of slots. |
| The leader removes stale references through the log | It does not know those of a follower, and the usage stays wrong. |
| **Rebuild from the heads** | Writes pay nothing. The group stalls for two scans of the heads and secondary indexes, once per such fault. |

The outcome of an unconditional write does not depend on the copy, so the heads of intact replicas stay equal. A digest therefore has a second hash, without the derived records. If an independent
majority has equal heads but no common state, the leader logs a rebuild, after which the damaged replica is outvoted as usual. Unconfirmed copies do not count, so a store that spread through snapshots
keeps its evidence. The first version also let that majority replace a consistent store, which lost heads if 0.1.0 had copied a wrong one. A consistent store with other heads now prevents the rebuild,
and so does a store of 0.1.0 until one scrub has had a majority. The first scan of a rebuild sums the records in a million buckets, and the second corrects only those in buckets that are not 0. A salvage uses the same code.

The sum now also covers the expiry indexes and the number of keys, so it finds a head that was lost together with its reference. A sweep no longer trusts a copy that keeps a head,
because followers that read the head themselves removed it.

Conditions at first still followed the leader's copy, on the assumption that all replicas then decide alike. An audit showed that they do not: a follower reads its own head for an equal hash.
Only the replicas that committed the write used a version, so the leader acknowledged every later put of any key under another version than the followers stored, and a stale `If-Match` could commit.
Now every put uses up a version whatever its outcome, and every replica reads the head for a condition. That costs a point read per conditional write and replica; unconditional writes pay nothing.

## Records that concern every key

An audit changed one record on a follower, restarted it and made it lead. A lost journal record reused versions, a wrong elapsed time expired every TTL, a wrong tombstone purged a tenant in another group,
an old ownership record ended a move early, and a lost tenant record changed the ids of all later tenants. Each harmed the intact replicas before any scrub.

Confirming each of these by a second replica would need five mechanisms. But all such records are read only when a store is opened, so the host keeps a sum of their hashes in the record of the applied position,
and verifies it before the state machine loads them. It derives the change of the sum from each batch, with a point read of each such record that does not sort last among its kind. A checksum of the machines' memory was rejected,
because any difference between a running and a restored machine would set every replica aside. The record belongs to the host, so digests and logs are unchanged. A store of format 1 is unchecked at its first start.

The next audit found two gaps. The applied position itself was not covered, so one wrong bit repeated entries; its record now ends with its own hash. And a wrong record that is overwritten leaves
a wrong sum, so every receiver refused that store's snapshots; a scrub now verifies the sum too. A leader that finds its store damaged in the scrub before a snapshot
hands over to a readable voter, and gets no leadership back until it is replaced.

## What can produce a wrong record

A leader serves a wrong head until the next scrub, and only a second replica on every lookup could prevent that. So the question was which damage can give a wrong record a valid checksum.
The guess was none on disk. `TestDamagedTableYieldsNoWrongRecord` tried each kind at 100 positions of a running store's table.

| damage | result |
|---|---|
| A flipped bit, a lost write, a truncation | The read fails, or is right. |
| A misdirected write of 16 KiB | Likewise, but **old values** if both tables have the same block offsets, which that test missed. |
| The whole file replaced by an older table before its first read | **Old values, without an error.** Pebble's checksums do not name their file, and it compares sizes only at a start. |

Each open of a table now compares its size with the MANIFEST's. Each read is verified against [page checksums in a second file](bugs/kb14-stale-table-blocks.md).
Log entries have [their own checksums](entry-checksums.md). What remains is a fault of memory or a processor between an entry and its table, and a bug. A checksum in each head would miss a damaged key and every cache of a gateway,
so the fault model requires memory with ECC instead.

A later attempt to close that case built nothing. By reasoning, each design that is free for a get leaves a part of it:

| option | what it misses or costs |
|---|---|
| Replicas compare a hash of each entry's batch | It ends at the batch. The record then waits in the memtable and the head cache, which is nearly all of its time in memory. |
| A checksum of key and head in each record | A flipped key makes the head absent, or brings back its predecessor with a valid checksum. Each head grows, and each get hashes it. |
| Each flush compares a sum of its table with that of the batches | It shortens 6 hours to one flush, but Pebble drops shadowed records in a flush, and the caches remain. |
| The voters that confirm a get's term also return a hash of its heads | It is complete, and `lookUpDiverged` has the logic. Every get then costs a second lookup and waits for a follower's apply, and followers need the leader's cache. |

So the case is fixable, at a price on every get, and stays open as `leader_serves_wrong_record`. A checksum in each head would make that script pass, because it changes a content type,
but not one that changes a byte of the key. A checksum that the gateway computes has the same gap, and cannot cover the version or the expiry, which apply sets.

## The mechanism

[docs/design/replica-integrity.md](../docs/design/replica-integrity.md) has this.

## Limits of the scrub

[docs/design/replica-integrity.md#limits](../docs/design/replica-integrity.md#limits) has this.
