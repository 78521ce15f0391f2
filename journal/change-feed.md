# Changes and waits

## The problem

In an evaluation, 200 hosts made 1,990 billed reads to learn of 3 changes. The goals were a watcher that learns of a write within 20 ms plus the network's time, 100,000 watchers on a gateway,
a cursor that survives a failover and lasts 60 s at peak load, and no silent omission. Options without figures were judged by reasoning.

## Where the changes are

| option | verdict |
|---|---|
| Records in Pebble | Not built. A reference already costs a replica 15 µs per overwrite ([index-format](index-format.md)), and every tenant would pay for a second one. |
| Reading the Raft log again | Not built. An entry has commands, and whether one took effect is known only from its apply. |
| **A log in each replica's memory, filled by `replaceHead`** | Chosen. It is no replicated state, so it needs no feature level of the state machine. A new leader has the same log, so a position is a term and an index. |

The log is part of the machine's `Summary`, and only ever appended to. So it is published atomically with the heads, and read without a lock. That order matters in both directions: a cursor ahead of the heads
would let the following list miss a write, and a wakeup ahead of them would be lost.

A position inside an entry counts the changes in the cursor's span. A byte offset would be cheaper, but cursors come from tenants, and an offset into the middle of a record could return another tenant's key.

## Who answers a watcher

| option | verdict |
|---|---|
| The gateway keeps the changes that it polls, and answers from them | Not built. Older cursors would still need the leader, which makes two paths, and each answer would need its own confirmation of the term. |
| **The poll is a hint, and the request then reads as usual** | Chosen. A defect in the hints can only delay an answer. It costs one read round per notified watcher. |
| The leader holds a poll until there is a change | Not built. A busy group would answer every 8 ms anyway, and the gateway takes a call that is 100 ms late for a failed link. |
| **A poll every 8 ms while a group has watchers** | Chosen. The leader keeps no state, and an idle group with watchers costs 125 calls per second and gateway. |

A wait lasts up to 300 s, and the log only 70 s. Reading again every 45 s would cost 100,000 watchers 2,200 reads per second. Instead the hub advances a watcher's cursor over the entries in which it saw no change.
That is the one place where a hint has to be right, and `TestCursorAdvancesOnlyOverEntriesThatTheWatcherSaw` covers its bounds.

## Moves

My first plan emptied the log at each change of ownership. That would have expired the cursors of all tenants of two groups, and woken all their watchers at once, twice per move.
The log records the spans that changed their owner instead, and only a cursor or watcher that overlaps one is affected.

## The cost of a wait

The first version kept each request's coroutine, and woke all watchers of a change at once. An independent test sent 40,000 waits for one key over 8 streams, and then one put (one run each, on a busy machine):

| version | gateway's RSS | answers |
|---|--:|---|
| a coroutine per wait | 641 MiB | 22,305 got 503, because the backlog holds 16,384 requests |
| suspended like a get, and resumed 512 at a time with tenants in turn | 283 MiB | all correct within 0.8 s; another tenant's gets took up to 70 ms |

I had expected admission to absorb such a burst. It is built to refuse one.

## 100,000 watchers

`BenchmarkWatchers` has 2,000 streams with 50 watchers each, on 10,000 keys and 10,000 prefixes of 1,000 tenants. Every slot has 5,000 gets/s and 200 puts/s, and in the last each put notifies 5 watchers.
The cluster and the load generator shared 6 cores of a busy machine. The data was on tmpfs, because other processes had stalled the disk and with it the leaders. [The figures](../docs/edge.md#figures) are from slots of 70 s.

| slots | stolen | collections per slot | get p99 to the slot without watchers: waiting; notified | to a second gateway at the same time: waiting; notified |
|---|---|---|---|---|
| 10 s, on disk, 3 rounds without a waiting slot | under 1% | not counted | -; 1.17, 1.21, 1.42 | |
| 10 s, on disk, 3 rounds | under 1% | 0 | 0.68 to 2.01; 0.74 to 1.72 | |
| 10 s, 3 rounds | 0 to 6% | 0 | 0.21 to 0.99; 0.27 to 1.03 | 1.06 to 1.09; 1.06 to 1.10 |
| 70 s, 2 rounds | 3 to 6% | 1 to 3 | 1.30, 0.87; 1.29, 1.20 | 1.09, 1.10; 1.33, 1.31 |

A ratio between slots mostly showed the machine's noise, so I added the second gateway. That ratio is 1.04 to 1.11 without any watcher, since the first gateway also takes the puts, and it hides the cost to the control nodes.
Short slots then seemed to meet the target, but they followed the forced collection that measures the memory, and had none of their own. In long slots, notifications raised the collections from 1 to 2 or 3,
and each marks about 340 MB of watchers. That is the likely cause of the miss; I did not confirm it with a profile. Fewer allocations per notification, or fewer pointers per watcher, would be the next step.

The gateway used 0.19 cores alone, 0.24 with waiting watchers and 0.35 with notifications: about 110 µs for each, which includes the next wait. A watcher's median delay of 5 ms fits the poll every 8 ms.
Its 3.2 to 3.4 KiB are within the 4 KiB that the limit assumes, but the collector's headroom comes on top.

## Checking the feed

The fault tests record every page, and `changes-complete` expects each successful write by the first complete page that was requested after it. It cannot expect an expiry, whose removal has no bound.
Moves of all tenants expire the cursors about once a second, so the edge scenarios move only half of the tenants. The check found [one bug](bugs/changes-before-first-map.md), and no omission.
