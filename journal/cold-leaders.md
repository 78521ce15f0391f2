# Failover of a loaded leader

## Problem

After the loss of a domain at 320,000 requests/s, some keys waited 7 to 15 s and up to 0.2% of the requests failed. A new leader's head cache and block cache were empty,
and these machines evict idle pages from the page cache. No profile had caught the overload. The usage records showed one node with two new leaderships, 1.4 busy cores of 4, and three times
its usual incoming bytes: the workers waited, the queue of 8,192 jobs refused the rest, and the gateways retried. Raising the workers from 4 to 32 had not cured it.

## Reproduction

The old code did not fail again on demand. With 6 million keys written minutes before, 5 new leaders missed their head caches for about 80% of the new group's lookups in the first second,
made 850 to 1,240 disk reads of 0.1 ms, and p99 was back after 2 s. A miss costs 0.2 to 0.4 cores at this rate, so an empty head cache alone is harmless; it needs a slow disk.
That the disks were slow in the first runs is an inference. The comparison below makes them slow: 6 control nodes, 3 groups of about 2 million keys, half of them read, 32,000 requests/s,
the page cache dropped and each control disk limited to 700 operations per second before a leader is killed. One run each, at the same time on separate machines.

| variant | failed requests | worst get p99 | back to normal | the new leader in its first seconds |
|---|--:|--:|--:|---|
| neither | 122,195 | 17 s | backlog shrinking after 20 s | all lookups miss; 700 reads/s, the limit |
| deferred misses alone | 579,943 | 23 s | not within 25 s | the same, and up to 159,000 lookups/s for 10,000 |
| standby and deferred misses | 0 | 0.50 s | 1 s | 43% miss the head cache, and hit the block cache; 91 reads/s |

The failures include requests that the generator could not send. The limit is the disk, which the log shares with the reads.

## What was built

- **A standby.** The order in which voters campaign is deterministic, so the leader knows its successor. Once a second it forwards the first 4,096 keys that it looked up, and the successor reads them
  as background work. A sample gives a FIFO cache the same steady hit ratio as the whole stream, only later. A planned handover now selects the same successor, and a pending transfer warms its target.
  The cost is bounded by 4,096 misses per second and group, and a quarter more head cache. Forwarding to all followers would cost four times that, and forwarding only misses would never send the hottest keys.
- **Deferred misses, which lost** (65d9804, reverted by b2a5e5d; the runs at 600 nodes still had it). With 16 jobs per worker queued, a lookup answers its cached keys and has the gateway repeat the others. The guess was that hot keys would then stop waiting for the disk.
  But a cold cache has no hot keys, and the gateways' first retries are immediate, so the load grew 16-fold. With a standby the lookup rate shows no deferral. `experiments/cold-leaders/deferred-misses.patch` applies to b2a5e5d.
- **A cache survives an election.** Every restart or new voter forces one, which the same node usually wins, and the cache was cleared at each. Replacing a lost domain's voters did that to most groups.
- **No transfer as a repair begins.** When a preferred leader was declared dead, the scheduler chose the least loaded voter, and so replaced the successor that had just become warm.
  It now adopts the elected leader, and balances only while no voter change runs.

With all of these, a domain was cut off and then destroyed at 320,000/s without a failed request; but the old code also survived a cut-off on these machines. The last two were not measured apart. Merging concurrent misses of one key was not built, because the block cache already merges their disk reads.

## A re-elected leader sent snapshots

In a rolling restart one group served nothing for 26 s, although it had a leader and four responsive followers. Other replicas installed snapshots after 0.3 s of downtime.
The cause was not a cache. Each of these elections spanned a tick, and the tick released appends that had been withheld in the previous term. A follower answers such a message with
`MsgAppResp` in its new term and index 0, which is meant to depose a stale leader. But the sender had just won that term. The library took index 0 for an acknowledgement, moved the follower's next index to 1,
found that compacted, and started a snapshot. Followers that had the whole log recovered; those that lagged by one entry did not.

The leader now drops that answer, which also covers a message that the network delayed. `TestReelectedLeaderServesWithoutSnapshots` fails without the change.
The simulation had not found it, probably because its snapshots are nearly instant.

| rolling restart at 320,000/s | failed requests, besides gateways' connections | snapshots installed | worst get p99 of a second |
|---|--:|--:|--:|
| before | 107,594 | 5 | over 15 s |
| the restart that installed the fix | 2,243 | 0 | 3.9 s |
| after; gateways not restarted | 1 | 0 | 0.47 s |

The second run's errors followed a stall of two groups whose leader did not have the fix yet; that this was the same fault is not shown.
