# Rejoin with asynchronous writes and apply lag

Raft loses committed entries if a voter forgets its log or its vote, and a node cannot tell that its disk is old. The term fence that prevents this
(`internal/control/consensus/protocol/rejoin.go`) had been model-checked (`experiments/rejoin-model`) with synchronous writes and no apply lag. The real host has both.
The model [later got](clean-stop-tokens.md) asynchronous writes, partial rollbacks and second processes.

## What asynchrony required

- A report waits for every write that started before it, like an append acknowledgement. Otherwise a crash could undo a reported term.
- A replica has caught up only when its *durable* log passes. A disk fault ends at that moment, and the next one may then strike elsewhere.
- A configuration change takes effect when its entry is handed to the apply task, not when it has been applied. The alternative was to call `ApplyConfChange`
  from the apply task and to delay reports until it had run. It was rejected by reasoning: a stuck state machine would block its peers' rejoin, and a batch that
  finishes after a snapshot was accepted would change the snapshot's newer configuration.

## Empty replicas

An empty replica cannot know that it was removed. The starting rule was that it answers no poll until a leader has confirmed its id through ReadIndex. Two changes:

1. It also neither fences nor votes before the confirmation. A removed, empty replica could otherwise form a quorum with two stale voters.
2. Reports from *all* other voters of the newest reported membership also confirm it. With the leader rule alone, three voters deadlock after one empty disk and a
   restart of the other two: they need its report to elect the leader that it needs in order to report (schedule `empty_disk_and_restart_of_all_voters`).
   The entry that completes a removal carries the commit index of the joint entry to a majority of the old voters, so some other voter reports a newer
   membership. This argument assumes that the empty replica is the only disk fault. [A second empty voter](bugs/empty-voters-wait-for-each-other.md) is exempt from reporting, and stays out of the rejoin quorum.

## Creating a group

Creating a group on one node and growing it was rejected by reasoning: a single voter has no rejoin quorum, so a rollback of that node to its first minutes would
produce a second, empty group. All voters instead write the same genesis. A repeated genesis is then just a rollback, which rejoin handles.
The hazard remains for a group that really once had one voter.

## Declaring voters lost

The usual method rewrites the chosen survivor's log with forced configuration entries. It needs a way to choose that survivor, special cases for joint
configurations, and a rebuilt `RawNode`. Instead, survivors act as if the lost voters had sent a response once *all* survivors have sent it (`override.go`).
Unanimity elects the most up-to-date survivor, and an ordinary membership change removes the lost voters. Only this method was built.

## Evidence

19 directed schedules run against the real host, each with no lag, with delayed writes, and with followers that never apply. To check that the tests can fail,
each rule was removed in turn:

| Removed | Caught by |
|---|---|
| Votes only for passing logs | `forgotten_entry_and_second_restart` |
| No campaign while behind | `campaign_while_behind` |
| Positions count only above the fence | `old_acknowledgement_counted` |
| Nonce | `reports_to_previous_start` |
| No vote in the term of the fence | `vote_in_fence_term`, at the end of a block |
| Pre-vote raises the term | `vote_in_unknown_term`, at the end of a block |
| Pre-vote grants only for the next term | `delayed_prevote_grants`, at the end of a block |
| Fence in two rounds | `abandoned_fences`, with fixed terms |
| Newest reported membership | `rollback_across_replacement` |
| Confirmation of empty replicas | `removed_replica_returns_empty` |
| Size of the rejoin quorum, durable reports, durable own log, log sync | several tests |
| Adopting the fence term | nothing at first; `TestCaughtUpReplicaPublishesATermAboveItsOldVotes` was added |

For a while this table was wrong. Terms were later divided into blocks of 2^20, and the four schedules above silently stopped catching their rules; a mutation test found that.
The wrong guess was that equal random terms in all candidates would keep them effective. But a fence had moved from the next term to the next block, where no election of a schedule arrived.
The rules are not redundant: a group that stays in one block for half a million elections crosses its end one term at a time. Each schedule of a double vote now also starts 1 and 2 terms before a block,
and `abandoned_fences` restarts its candidate until it is in its rival's block. Each of the four rules was removed again, and its schedule failed.

The last rule matters because gateways confirm a leader by asking voters for their terms.

`TestRandomFaults` (loss, duplication, reordering, one-way partitions, pauses, power loss, stalled tasks, rollback, empty disks, voter replacement) passed
1,800 seeds before deferred replication was added and 1,800 other seeds after. It found no bug; the three bugs found so far came from directed tests.
Its tasks are atomic, so it does not tear a write. The log's own crash test does.
