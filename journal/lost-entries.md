# Continuing after lost log entries

## Problem

`declare-lost` let a group continue from its survivors, and raised only the root group's epoch and tenant counters. Targeted faults showed three failures:

- An index group issued the versions of its lost puts again, so `If-Match` with an old ETag overwrote another value.
- The root group lost a finished range move. The keys got 503 for good under a healthy status, and the next move reused the number.
- Two voters were rolled back while two lagged. The fifth had committed the puts, but the Raft library answers any append below its commit index with success,
  so the group answered 404 under a healthy status.

Reading the code showed three more. An index group forgot its epoch floor. It could own a span again that it had released. And after the root group lost a change
of an index group's voters, the jump of the epoch made the new voters delete their replicas.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When does a group learn of its loss? | A second call from the admin API: the group serves between the two calls, and for good if the command fails. | A leader that uses the override appends the state machine's loss entry first. The root group starts a generation, and an index group suspends itself. |
| Where do new numbers come from? | A constant added to each counter: a second loss can lose the addition. The clock alone: it may be wrong. | The generation, `epoch >> 22`, in the high bits of each counter. The clock only separates the versions of two histories with one generation. |
| Who owns a span? | The routes: they may be what was lost. The group that lost nothing: both may have lost entries, or been restored. | The claim with the highest move number. Each group's state was true at its last move, and a key has one owner at a time. |
| How does a group give up spans? | One forced move per span: each raises its move number, so after an interruption the stale claim wins. | One assignment per group, which queues the spans to purge. |
| A span without an owner? | Create it empty: 404 for acknowledged keys, which nobody chose. | 503 until `range move --accept-loss`. |
| Two committed histories? | Keep the longer one, or the majority's: either may hold acknowledged writes. A command that resets one side: a second way to force a quorum. | Halt, and let `declare-lost` choose. The other side's directories stay as they are. |

None of the rejected options was built; each fell to the counterexample in its cell.

Comparing a snapshot's position with the committed log was not enough: a later position with a higher term contradicts nothing, and
`TestSnapshotOfAnotherHistoryIsNotInstalled` failed. Stores now keep one record per term.

A deposed leader steps down 4 to 8 ticks after a partition, and its successor is elected after 5 or more, so a partition alone rarely needs the gateway's term check.
`TestGatewayRefusesDeposedLeader` also pauses the leader until a put has committed, for about 0.5 s. Without the comparison of terms it fails as not linearizable.

## Limits

- A conflict is found only once the intact voter is back, and only for entries that it knew to be committed.
- Two histories that use the same term from the same index are told apart only if the leader sends an entry that the voter still has in its log.
- A route repair needs every control node that was not removed, because any of them may run a group that the root group has lost.
