# Moving ranges between index groups

## Problem

A tenant can outgrow a group, so spans must move while they are served. Writes should wait under 100 ms, and any process can crash at any step.

## Options

All were reasoned; only the chosen one was built.

| Option | Judgement |
|---|---|
| Freeze, then copy a small range | 100 ms allows about 5,000 keys. Moving 17 million keys would take 3,400 moves and as many route changes. |
| Copy a snapshot, then copy the heads with newer versions | Misses deletes, and the snapshot dies with the leader. |
| **Copy while serving, with a replicated change log** | One more index write per write to the span, during the move only. Chunks need no common snapshot, so any leader continues. |
| Send sorted tables outside the log | Cheapest per key, but a second replication path with its own failure cases. |

## Design

- The export is one scan over three key ranges of the source's database: the span's heads, the stored request results and the change log.
  The cursor is a database key. The target stores it and accepts only the chunk that starts there, which orders delayed and duplicate chunks.
- Results do not store their keys, so the export takes all results of the tenants that overlap the span. A result is true in any group.
- The root group stores only the move's number, span and groups, in a compare-and-set cell. A new driver asks both groups for their phases.
- The source's log decides between release and cancellation. This keeps a root commit out of the frozen interval, and lets the source cancel
  by itself after 2 s frozen without a driver, so losing the root quorum does not leave writes waiting.
- A move ends only after the source has purged the span, so a later move back cannot find old heads.
- Spans by size are cut from the start of an owned span: successive cuts coalesce into one route, and a tenant that appends gives up its oldest keys.
  Spans by load come from sampled keys. Samples of an appending tenant look like many cool keys, although none will be written again, so they all count for its highest key.
- The thresholds are high (a difference of 1 million keys; a load of 600,000 reads/s or about 19,000 writes/s), because spreading load makes smaller log entries.
  A group without any route gets a share at once, also if an operator emptied it.

## Measurements

Local cluster of 6 control nodes on shared cores (load average about 60), at 1,500 operations/s with 34% writes, every answer checked:
24 requests to move about 25,000 keys, while five control nodes were killed and restarted in turn. No request failed and no answer was wrong.
From the freeze to the new routes took 6 to 49 ms (median 19 ms, 32 moves). Moving about 75,000 keys took 3 s, including the purge.
Moves by load were tested only in the planner and the sampler, not on a cluster.

Tests fail if any one of these is removed: the move number check, the cursor check, the floor at activation, the export of results.
At first nothing failed without the cursor check, because a stale chunk also rewinds the cursor and the copy repairs itself. It matters only if a final chunk is already in flight.

## Limits

- Between the release and the route change, about two commits long, gateways cannot reach the span. If the root group loses its quorum exactly then, or the target its own, the span waits for it.
- Chunks pass through the root leader. One move ran at a time until the [rounds](#rounds).

## 504 without a fault

Under load and faults, 91 of 689 requested moves got 504, some with no fault active, and one named the root group. A move of 300,000 keys on an idle local cluster
gave that message after 9.0 s. The client waited without a limit, but the gateway gave the move the deadline of an ordinary request, although its duration grows with
the keys and it queues behind automatic moves. The gateway now waits as it does for a reconciliation; the request must still reach the root leader within 9 s.

The original load was not run again, so this cause's share of the 91 is unknown.

A second cause had the same message. After the first 9 s, the gateway did not repeat a move that was interrupted, although the next root leader finishes it. A root leader's term ends
whenever any root voter starts, so this also happened when a fault had just ended. A move that was canceled by a failover in its source or target got 504 likewise.

6 control machines at 32,000 requests/s; 16 callers move the six largest tenants for 90 s, while the root leader and the index leaders are killed or cut off in turn, every 13 s. One run each:

| design | 204 | 504 | still queued at the caller's timeout of 150 s |
|---|--:|--:|--:|
| The gateway renews the deadline 3 times | 14 | 14 | 0 |
| **Chosen:** it always does, and the leader ends a move that fails 4 times in one term | 21 | 0 | 4 |

The wrong guess was that three interruptions are rare: a request waits behind all earlier ones, of 3 to 11 s each. No get or put failed in either run, and in the second, writes were frozen for 36 to 79 ms (8 moves).
`--accept-loss` gets no new deadline, because it must not apply to a later loss.

## Rounds

A move copied 256 heads at a time with a pause of 8 ms, purged 64 with a pause of 4 ms, and ran alone: 8,900 keys a second in the whole cluster (calculated).

**One move.** The fixed pauses predate the budget, which now paces both phases at the urgent priority. Chunks have up to 1,024 heads within the same 128 KiB, and three of them overlap: one is exported, one verified and one imported.
They stop overlapping when a step takes over 0.6 s, because the target refuses a chunk whose time is 5 s old. The budget's minimum was twice the group's write rate for the copy and for the purge, which together only equals an import. It is now four times.

**Several moves** (reasoned; only the last was built).

| option | verdict |
|---|---|
| One cell in the root group per move | The route repair, a gateway without the root group and the write deadlines all assume that at most one span is released under the routes of one epoch. Each would have to handle several. |
| Independent drivers that share the cell, and start whenever two groups are free | No group waits for another. But the planner, the requests and the repair become concurrent, and the simulation cannot run channels. |
| **Rounds:** the cell has several moves, and only the outermost record may be frozen | The root group and the repair read that record as before, and abandon the others, which have released nothing or are routed. A round lasts as long as its slowest move. |

A move that has caught up swaps itself into the outermost record by a compare-and-set, so this also holds beside an old driver. Until then it keeps copying changes.
A save that fails ends all saves of its round. Otherwise another move's save could store `is_routed` without the routes.
The repair's rule that the higher move number is the later claim still holds: each group's numbers increase, and a key passes from group to group.

**A cost that the rate exposed.** With six tenants moving continually among 8 groups, half of the reconciliation passes ended unfinished, and backed off. A range that moves between a pass's two lists can be listed twice by one node, which voids the pass.
The second list is now repeated without that replica. Unfinished passes fell from 176 of 352 to 32 of 368, and the longest `certkv reconcile` from 13 to 5 s (one run each, side by side).

### Measurements

6 control nodes, 3 storage nodes and a gateway on 8 cores, with 3 voters per group and no requests. Each move has 500,000 keys. One run each; the old code was not run.

| moves at once | seconds, with the purge | keys per second | bound by |
|--:|--:|--:|---|
| 1 | 19 | 26,000 | the serial steps: the copy takes 9 s, and the purge 11 |
| 2 | 23 | 44,000 | |
| 4 | 37 | 55,000 | the budget: 5.6 cores were busy, about 100 µs per key on its 6 replicas together |

Writes were frozen for 14 to 39 ms. **The target of 100,000 is missed on one machine.** Four pairs of groups with cores of their own would reach it (extrapolated).
`move_never_catches_up` changed its routes after 5.9 and 7.0 s, at 27,000 and 26,000 writes/s on those cores.

**Wrong guess:** that faster moves make an import spread. `certkv import` appended 25,000 keys a second to one of three groups, and after 90 s the others had 17,000 of 2.3 million keys.
That load exceeds the threshold, so each plan moved the 4,000 keys of the last samples, and then paused for 15 s, before any move by size. Moves by size now continue during that pause. Only a test of the planner has checked this.

An import at that rate probably still outruns its moves. The useless moves by load remain, and each move copies all stored results of its tenant: those three took 4, 9 and 15 s, as the results grew.
