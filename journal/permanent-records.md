# The records of purged tenants and removed nodes

## Problem

A purged tenant kept a record in the directory, and a tombstone in every index group. A removed node keeps a record in the map. Nothing limited them, and the first symptom
would have been severe: with a directory over 64 MiB no gateway can start, and with over a million tombstones in one range its move does not fit into a log entry.
The same size could be reached with some 17,000 live tenants that each have 64 tokens (calculated).

## First decision: why they stayed (reasoned)

| record | what depends on it | what its removal needs |
|---|---|---|
| a tenant's, in the directory | A delta has no deletions. A node that missed the tenant's deletion learns of it only from this record, and would otherwise accept its tokens for good. | A horizon below which a follower replaces its whole directory. An older release merges such a reply, and keeps the tenant. |
| a tombstone | It refuses the put of a gateway that was paused since before the deletion, and the keys of a range that is being imported. No length of time makes that safe. | A fence, and a log command that an older replica would ignore, so that replicas would diverge. |
| a removed node's | It is the revocation of the node's certificate. | The expiry of that certificate, judged by a clock, and deletions in map deltas. |

Each needs something that an older release would misread, and so a new [format version](../docs/formats.md). So the records stayed at first.

The limits were made explicit, and refused at once: 1,000,000 tenants or 40 MiB of records, 44 MiB for a new token so that rotation outlasts creation, and 65,536 nodes.
The root leader checks the first three before it proposes, and the authority the last. In the state machine, a check would make two releases apply one log differently.
Concurrent requests can exceed a limit by their own number, which the 20 MiB up to the size of a message absorb.

A directory of 1,000,000 purged tenants with names of 16 characters, in one process on 2 cores, 3 runs: 40.5 MiB encoded and 145 MiB of heap; 0.49 to 0.56 s to build and encode,
0.11 to 0.17 s to decode, and 0.71 to 0.83 s to apply. A starting node allows 6 s for the reply. No cluster of that size was run.

A gateway also kept its admission state for every tenant that it had served. That needed no format, and is now dropped within 10 minutes of the tenant's deletion.

## Second decision: purged tenants leave no record

A capped leak is still a leak, and the argument above had a wrong premise: format 1 was not yet released, so no older release existed. The format was extended instead.

### The directory

| option (reasoned, except the last) | outcome |
|---|---|
| Every purge makes all followers fetch the whole directory. | Simplest, but about 4 MB per follower and purge with 40,000 tenants. |
| The purged ids as intervals in every delta | Each delta grows with the live tenants, and each follower must scan its directory. |
| Removals in deltas, and the whole directory for a follower below a horizon | Chosen. It needs nothing on disk. |

A removal stays in the in-memory history until the next compaction, which raises the horizon to the last removal that it drops. A directory that was loaded whole, from a
database, a snapshot or a peer, has its own version as the horizon. Compaction precedes the merge of a delta, so a follower that is up to date never needs the whole directory.

### The tombstones

The first guess was that ids increase, so that they could be merged as they were. They were random, because that spreads tenants over the initial ranges.

| option (reasoned, except the last) | outcome |
|---|---|
| Each write carries its gateway's directory version, and a group has a floor for it. | No tombstones, but a new field and retry on the write path, and an import still needs to know which heads are garbage. |
| The id is a counter times an odd constant. | Spreads well. But a root group that loses entries repeats an id, and the new tenant would see the keys of the lost one. |
| The id is 24 random bits and a 40-bit serial number; tombstones are intervals of serial numbers. | Chosen. A tombstone is as permanent as before, so the paused put and the import need no new argument. |

Two intervals are separated by a tenant that is not purged, so a group has at most one more interval than such tenants. There are two further kinds of gap: one per declared loss of root voters, which
skips 2^22 serial numbers, and in a group that was added later, the earlier purges, until its first range move brings the source's whole set.
That set travels as varint run lengths. A test checks that 1.4 million intervals, as many as the smallest records that fit into the directory, take under 6 MiB of a log entry's 8.
So the limit on the number of tenants is gone. The limits in bytes stay, and count only tenants that are not purged.

Ids from before this change, as in the first fixture, are 64 random bits. Two ids share a serial number, and so a tombstone, with probability 2^-40 if one of them is such an id. No such cluster was released.

### What else had depended on the record

- The id and the first token were derived from the admin request, and the record refused a delayed attempt of that request. Without it, the attempt would have made the purged token valid again.
  The token now also depends on a random nonce in the record, and later tokens on the tenant id. An attempt that is delayed past the deletion and the purge creates a new, empty tenant, whose token nobody else has.
- After a declared loss, every record was issued again, which also repeated the purges. Now every follower replaces its directory, which also removes tenants that only the lost entries had created.
- A missing record reads as an active one in protobuf. The gateway's admission state would have leaked, and the quota check would have dereferenced nil.

### Results

Counts asserted by the churn tests; no speed was measured.

| test | state before (calculated) | state now |
|---|---|---|
| 20,000 tenants, 100 live | 20,000 records | 100 records and under 300 history entries, also on a follower that missed all of it |
| 32,768 tenants, 20 live, purged in random order | 32,748 tombstones | at most 21 intervals throughout |

On 13 local processes, `test/soak/check-tenant-deletion.py` ran once for 90 s without faults: 819 purges and 104 range moves, and all 11,004 probes with a deleted or purged tenant's token got 401.

Of 8 deliberate defects, the first tests missed 2: a horizon that compaction reset after a restart, and a handed-over tombstone that was not saved unless its tenant had heads. Each now has a test.

### Removed nodes keep their record

Their ids come from the offline authority, and the root group learns of an id only when it registers, so an id that is not listed may be valid. Intervals of removed ids would work, but a removed
node stays a member of placement groups and Raft groups until it is replaced, and every reader of those expects its record. That is not equally simple, so the limit of 65,536 stays.

### Routes

A 32-minute soak with 1,985 moves ended with 2,048 ranges after every tenant was deleted. Routes grow with moves, not with tenants, up to 4 MiB. Under default settings a move starts only at a difference of
a million keys, at high load or for a new group.

When it has nothing else to do, the planner now moves a range that lies inside a purged tenant to the group of the range before it, which removes its route. That is an ordinary move, so it needs no argument of its own for safety.
Merging every range without a tenant would remove more, but in a young cluster it would also merge the initial ranges, and new tenants would all start in one group.
