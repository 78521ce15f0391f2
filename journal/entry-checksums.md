# Checksums of log entries

## The problem

`wrong_log_entry_outvotes_intact_replica` flips one bit of a put in a follower's log, under a valid checksum of the frame, as faulty memory would. That follower then leads while a third voter catches up from its log.
Two replicas now have the wrong head, and the scrub discards the intact one. With the bit in the value's hash, collection deleted all 3 copies of the body in 3 of 3 runs. With it in the content type, the answer stayed wrong under a healthy status.

The scrub assumes that replicas fail independently. A snapshot breaks that assumption, so its receiver counts as [an unconfirmed copy](replica-integrity.md). The wrong guess was that the log cannot break it.
Each file and each connection had a checksum, but each was computed anew from memory, so nothing covered an entry between them.

## Where the checksum is

The options were compared by reasoning.

| option | result |
|---|---|
| Count catching up from a log as an unconfirmed copy | Every follower is one, always. |
| Only the gateway's checksum of each command | It omits the root group, changes of voters, moves, times, and the entry's position. A replica also cannot tell whether the leader or its own memory changed a command, and must do the opposite in the two cases: refuse the command, or stop. |
| A field of each state machine's entry | It omits the term and index, and the log cannot verify it before it sends the entry. |
| A table of checksums beside the log, or an unknown field of the library's entry | The library's unstable entries, the archive and the salvage would each have to carry it, and a lost one looks like an old entry. |
| A chain over all entries | It would also find a missing entry, which consecutive indexes already exclude. A salvage could not verify a fragment. |
| **A header in the entry's data** | Every log and transfer copies it without knowing. |

The leader adds the header when the library first hands out the entry, in the same call as the proposal. That one place also covers the empty entry of a new term, and changes of voters, whose data the library parses before it appends them.
The gateway's checksum covers a command up to there.

## Entries without a checksum

Logs of earlier feature levels must still replay, so one flipped flag could switch the check off.

| option | result |
|---|---|
| A marker in the data | One bit removes it. |
| A trailer, which needs no copy | The end of an old entry is a user's bytes, so they can imitate it. No old entry starts with `00 c5`. |
| Require a checksum after the first entry that has one | A leader that was elected between a snapshot's arrival and its restore would not know of that entry. Its unchecked entry would then look like damage to every follower at once. |
| **A marker and a type** | An entry is old only if both say so. Every single bit and every truncation is a mismatch (`TestEveryFlippedBitOfAnEntryIsDetected`). Release 33871786 refuses the types instead of misreading the data. |

The library must recognize an unapplied change of voters before it campaigns, so a change with a checksum takes its older type of change, which certkv never used.
An unknown type with a wrong checksum is damage, and with a right one it is from a later release.

A node adds checksums once its directory has format version 4. That outlasts a restart, so the first entry of the next term has one too.
Entries of a group's genesis have none: they precede the level.

## After a mismatch

| where | effect |
|---|---|
| An append arrives | It is dropped. The sender has just verified its copy, and Raft repeats it. |
| A segment of the archive is loaded | The segment is dropped, and the follower gets a snapshot. Its entries were verified when they were applied. |
| The log is replayed; an entry is written, sent or applied | The replica is set aside with its log, and rejoins empty. Other groups of the node continue. |
| The last entry, before a vote or a report to a rejoining peer | Likewise. With a term that had become lower, a voter elected a candidate that lacked a committed entry. |
| An append seems to contradict the committed log | The own log is verified first. Otherwise one bit halted the whole group for two histories. |
| A salvage reads the log | The entry is omitted, the log counts as damaged, and another replica's copy fills the gap. |

The entry is verified both before and after the state machine reads it. Before, because a damaged entry can look like a command of a later release, which stops the node. After, because the machine takes a command
with a wrong gateway checksum for the leader's, and refuses it.

Cutting the log at the damaged entry would be cheaper than a snapshot. But the replica may have acknowledged that entry, so it would need a rejoin anyway, and a second way of recovery for a rare fault.
The price is that of any empty replica: with 3 voters, it rejoins only while both others run.

Each check has a test that fails without it, in `consensus/entry_checksum_test.go` and `log_archive_test.go`.
The simulation flips a bit of one key in a node's log. Without checksums, 4 of its first 24 seeds failed: two did not converge, and in two the bit was in a route of the root group, which then had two maps for one epoch. With them, the first 64 passed.

## Cost

`BenchmarkEntryChecksum`, 3 runs at a load average of 60 on 32 cores, with 0.2% steal time:

| entry | add, once | verify |
|---|---|---|
| 200 bytes | 0.29-0.32 µs | 0.11-0.12 µs |
| 4 KiB | 2.1-2.8 µs | 0.30-0.32 µs |
| 64 KiB | 28-33 µs | 3.7-3.8 µs |

Verification runs at 17 GB/s and allocates nothing. Adding is mostly the copy behind the header of 6 bytes. With 5 voters an entry is verified 28 times, so 4 KiB cost 11 µs on all nodes together.
That is extrapolated, and is below 1% of the [1.2 to 2.4 ms](consensus-replication-cost.md) that an entry costs. No whole workload was timed.

## Tables without page checksums

A table of 77eb4b2 has no [page checksums](bugs/kb14-stale-table-blocks.md) until a scrub writes them, so a block of an older table gave old values for up to an hour after the upgrade.
A store that starts with such a table now counts as diverged until a second voter has its digest. Only tables in the MANIFEST count, because every crash can leave a partial table without its checksums.

Treating it like a store of 0.1.0 would refuse gets too. But stale blocks are independent between replicas, so the leader can answer each get that a second replica confirms. Writes, lists and keys with an expiry wait for one unpaced scan.
A store that 33871786 has scrubbed once does not wait. Seconds from a start of all 3 control nodes to the first success, with a million keys and 66 to 93 MB of tables, alternately, at a load average of 60:

| checksum files | get | put |
|---|---|---|
| present | 8.6 (right after the load), 0.9, 0.8 | 8.6, 0.9, 0.8 |
| removed | 1.1, 1.4, 1.3 | 2.7, 3.3, 3.3 |

So writes wait about 2.3 s per million keys of a group; larger stores were not run.

## Writes with one wrong replica and one that is down

The hope was that checksums would tell which of two differing replicas is wrong, and so end `kb33_wrong_replica_stops_writes`. They do for the script's first fault, a changed entry, which no longer reaches a store.
Unchanged, the script would have passed without a wrong replica. It now changes a head in a table and recomputes the table's checksums, and still fails.

Equal logs say nothing about which store has the wrong record, unless a log still starts at the genesis. A checksum in each head could identify the store, but not for a lost head. And the wrong replica could not rejoin while the third voter is down,
because its empty disk has forgotten its votes. A fix needs both that checksum and a replacement of the store that keeps the log. It was not built.
