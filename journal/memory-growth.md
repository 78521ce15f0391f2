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

## What does grow

Map and directory deltas have no history, so a removed node and a purged tenant each leave a small record for good: about 26 bytes plus the name for a tenant (calculated).
A starting node gets the directory in one message of at most 64 MiB, which limits a cluster to about a million tenants over its life.
