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
- One move runs at a time, and its chunks pass through the root leader.

## 504 without a fault

Under load and faults, 91 of 689 requested moves got 504, some with no fault active, and one named the root group. A move of 300,000 keys on an idle local cluster
gave that message after 9.0 s. The client waited without a limit, but the gateway gave the move the deadline of an ordinary request, although its duration grows with
the keys and it queues behind automatic moves. The gateway now waits as it does for a reconciliation; the request must still reach the root leader within 9 s.

The original load was not run again, so this cause's share of the 91 is unknown. From reading, a move also gets 504 if the root leader changes, or if it is canceled
because its writes were frozen for over 1 s.
