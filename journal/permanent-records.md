# The records of purged tenants and removed nodes

## Problem

A purged tenant keeps a record in the directory, and a tombstone in every index group. A removed node keeps a record in the map. Nothing limited them, and the first symptom
would have been severe: with a directory over 64 MiB no gateway can start, and with over a million tombstones in one range its move does not fit into a log entry.
The same size could be reached with some 17,000 live tenants that each have 64 tokens (calculated).

## Why they stay (reasoned)

| record | what depends on it | what its removal needs |
|---|---|---|
| a tenant's, in the directory | A delta has no deletions. A node that missed the tenant's deletion learns of it only from this record, and would otherwise accept its tokens for good. | A horizon below which a follower replaces its whole directory. An older release merges such a reply, and keeps the tenant. |
| a tombstone | It refuses the put of a gateway that was paused since before the deletion, and the keys of a range that is being imported. No length of time makes that safe. | A fence, and a log command that an older replica would ignore, so that replicas would diverge. |
| a removed node's | It is the revocation of the node's certificate. | The expiry of that certificate, judged by a clock, and deletions in map deltas. |

Each needs something that an older release would misread, and so a new [format version](../docs/formats.md). Within version 1, the records stay.

## Choice

The limits are explicit, and refused at once: 1,000,000 tenants or 40 MiB of records, 44 MiB for a new token so that rotation outlasts creation, and 65,536 nodes.
The root leader checks the first three before it proposes, and the authority the last. In the state machine, a check would make two releases apply one log differently.
Concurrent requests can exceed a limit by their own number, which the 20 MiB up to the size of a message absorb.

A directory of 1,000,000 purged tenants with names of 16 characters, in one process on 2 cores, 3 runs: 40.5 MiB encoded and 145 MiB of heap; 0.49 to 0.56 s to build and encode,
0.11 to 0.17 s to decode, and 0.71 to 0.83 s to apply. A starting node allows 6 s for the reply. No cluster of that size was run.

A gateway also kept its admission state for every tenant that it had served. That needed no format, and is now dropped within 10 minutes of the tenant's deletion.
