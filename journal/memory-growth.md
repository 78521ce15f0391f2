# Growth of memory with uptime

## Problem

In the soak of [independent-check.md](independent-check.md), the peak resident memory of a control node grew from 359 to 567 MiB, and that of a storage node from
159 to 466 MiB. Its data grew too, and restarts limited uptime, so it could not distinguish a leak from buffers that fill.

## Method

One local cluster (6 control nodes, 6 storage nodes, a gateway; commit `336843b` with the clock changes of `61b61ad`) with a constant set of 30,000 keys: 2,000 requests/s, of which 62% were overwrites
and 10% deletes, a TTL on 20% of puts, values of up to 4 MB, and reconciliation every 15 s. The caches were 64 MiB (control) and 128 MiB (gateway), so that they filled early.
Every 20 s or so one of four other nodes was paused, killed or restarted, with repair, and a tenant was moved between groups (80 requests). Four control nodes, four storage
nodes and the gateway ran throughout, and were sampled once a minute after a collection. No answer was wrong.

The largest sample of any of them:

| minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|--:|--:|--:|--:|--:|--:|
| control: resident MiB | 387 | 375 | 412 | 424 | 381 | 433 |
| control: live heap MiB | 288 | 242 | 225 | 224 | 247 | 247 |
| control: goroutines / descriptors | 181 / 86 | 184 / 81 | 163 / 72 | 179 / 78 | 173 / 75 | 173 / 77 |
| control: disk MiB | 66 | 87 | 88 | 87 | 87 | 87 |
| storage: resident MiB | 111 | 119 | 109 | 109 | 123 | 115 |
| storage: live heap MiB | 44 | 46 | 46 | 45 | 43 | 46 |
| storage: goroutines / descriptors | 72 / 41 | 69 / 37 | 62 / 36 | 64 / 36 | 74 / 38 | 66 / 38 |
| storage: disk MiB | 72 | 73 | 59 | 68 | 64 | 72 |
| gateway: resident MiB | 420 | 452 | 443 | 430 | 444 | 462 |
| gateway: live heap MiB | 184 | 164 | 156 | 151 | 151 | 158 |

## Explanation

No leak was found. The means of 7 heap profiles from about minute 10 and of the last 7 differ by +5 MiB on a control node, -7 MiB on a storage node and +11 MiB on the gateway,
where the growth is in cached bodies. With about 1 million writes between them, a leak of under 10 bytes per write, or one that needs a fault that was not injected, would not show.

- **A control node's buffers fill slowly at a low rate.** Of its 225 MiB of heap, 137 were Pebble's memtables and block cache, 27 the head cache, 39 the log entries that are
  retained for slow followers, and 9 request results. All have limits. An earlier run, with 300 puts/s and default caches, grew from 46 to 265 MiB in 20 minutes and had not
  reached them. The independent soak ran at a similar rate, and its 567 MiB is below the size that [cli.md](../docs/cli.md) gives for `--cache`.
- **A storage node's peak is the bodies in transit.** Two thirds of its heap were pooled buffers. 24 concurrent puts of 9 to 25 MB during a pause of 1.5 s raised its resident memory from 157
  to 249 MiB, and it was back after 25 s. Requests may hold 256 MiB and responses 320 MiB. The 466 MiB were not reproduced; that soak had 9 gateways and disks slowed to
  10 operations per second, which would fill these budgets (reasoned).

## The steps of a control node

In the repeated soak, one control node grew from 231 to 873 MiB in three steps, without a profile. Two local runs looked for them. Each had 6 control nodes with `GOMAXPROCS=2`,
4 index groups, `historycheck` and continuous range moves. Every 4 to 10 s a control node was killed, wiped or paused for up to 20 s, or half or all of them were paused for 10 s.
Each node's memory and heap profile were sampled every 5 s. No answer was wrong.

**The steps are memtables, multiplied by the collector's headroom.** The first run had default caches and 500 tasks/s, for 15 minutes with 58 faults and 984 moves. On one node:

| second | 594 | 639 | 684 |
|---|--:|--:|--:|
| Pebble's memtables and blocks in the profile, MiB | 57 | 89 | 156 |
| log entries kept for slow followers, MiB | 35 | 40 | 45 |
| heap size at which the next collection starts, MiB | 418 | 619 | 884 |

Pebble doubles a store's memtable at each flush, from 256 KiB to 32 MiB, and without cgo it is on the Go heap. The heap may grow to 2.5 times what a collection found live.
At this load collections were about a minute apart, so the limit rose in steps of 200 MiB or more. Resident memory followed it from 347 to 619 MiB, and then a fault killed the node.
That the soak's steps had the same cause is inferred from their size and number.

**They end where the limits say.** The second run (`5ba5e34`) reached the limits early, with `--cache 64MiB` and 2,800 writes/s on a constant set of 100,000 keys.
It took 25 minutes, with 91 faults and 1,618 moves. Three control nodes were paused but never restarted, and each had replicas replaced over 30 times.

| minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 |
|---|--:|--:|--:|--:|--:|
| largest resident size of any node, MiB | 942 | 1,099 | 1,113 | 1,060 | 1,070 |
| mean heap profile of those three, MiB | 202 | 286 | 271 | 265 | 251 |
| of which Pebble | 139 | 196 | 183 | 182 | 167 |
| largest goroutine count | 233 | 230 | 227 | 228 | 251 |

The rule in [cli.md](../docs/cli.md) gives 1,130 MiB for 4 index replicas at this rate. Nothing was changed: smaller memtables or less headroom would cost CPU on every write.

## What does grow

A removed node leaves a small record, up to a limit. A purged tenant did too, and no longer does: see [permanent-records.md](permanent-records.md).
