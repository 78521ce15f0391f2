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
