# Live storage nodes declared dead

## Problem

In the [run on 600 storage nodes](where-the-time-goes.md), up to 67 live nodes were `suspect` during the repair of a domain, and 7 were declared dead. That went on for 25 s after the load had ended, on idle machines.
During the preload, without any fault, 48 were suspect and 13 dead. The root leader's log was cut short, so the evidence is the status, once a second, and each node's counters.

## The cause is the slowness rule

| candidate | it predicts | the run |
|---|---|---|
| Heartbeats wait behind maps and lists, or their loop waits | Death 10 s after the suspicion, which was the repair delay. New suspects while lists flow. | The first deaths came 37 to 40 s after the first suspicions. After the load the number of suspects only fell, while the repair went on. |
| [Gateways report late writes](slow-nodes.md) | Exclusions begin only under load, last 5 or 20 s, and end in steps. No death before 30 s. | Suspects fell from 55 to 33 within one second, and from 16 to 1 within another. |

The rule was meant to need four exclusions, over 55 s, for a death. Three faults, none of which shows on 6 nodes, made two enough:

1. Exclusions end for one domain every 4 s. With 6 domains a node waits up to 20 s more, and **that wait counted toward the repair delay**. So nodes died on idle machines, 30 s after their second exclusion began.
2. Each readmission prolonged its own domain's turn, so a domain whose exclusions ended one by one kept the others waiting without limit.
3. An overloaded gateway withheld all counts of a node with a normal throughput, the timely ones too. It writes to each of 600 nodes about twice a second, so the root leader heard mostly from gateways whose writes were pending. This is reasoned, and has only a unit test.

Now only the exclusion itself counts, domains take turns in the order in which they became due, and timely writes are always reported.

`short_stalls_replace_live_nodes.py` stops 5 of 30 nodes for 1.2 s, every 1.5 s. In one run each, 6 nodes were dead within 50 s before the change, and none after it. About 20 were suspect in both, which is right, because they do stall.

## Why the writes were late

They really were. In the 4 s before its first exclusion, a node made 9 to 12 group commits a second, against a median of 72 to 98, often at its full rate of uploads.

- Most such nodes were on machines with 3 to 10% idle time, and many on those with the most stolen time. Repair and each return's reconciliation added to that; see [the budget](background-budget.md).
- Others were single nodes whose 9 neighbors were normal. Such dips were 252 of 26,000 samples while the map changed over 4 times a second, and 3 of 43,000 in three periods with under 3 changes. (The end of the doubled load had 109 too, with few changes.)
  A store waits up to 500 ms for the gateway's epoch, from the one control node that its node watches. A lagging node commits once per map, and each exclusion makes two more maps.

So a store that has waited 100 ms now fetches the map from the root leader, and the watcher moves to another control node. `experiments/background-budget/slow_map_source.py` gives one control node 30% packet loss, with 7 maps a second.
One run each: put p99 fell from 88 to 36 ms in the median second, and from 354 to 138 ms in the worst.

**That script excluded no node before the change either**, because each heartbeat fetches an overdue map. So the wait for maps is shown to delay writes, but not to have caused the exclusions. Only another large run can tell.

## Rejected, and wrong guesses

- The first guess was the send window. Heartbeats' replies and most deltas are under 4 KiB, and bypass it. It is unchanged.
- The second was that the wait for maps explained everything. Two versions of the script, with a paused control node, showed no effect at all.
- Readmitting all domains at once while no gateway reports writes would end the tail on an idle cluster sooner. It let two slow nodes take placement groups back together in the scheduler's simulation, and was dropped.
  So exclusions can still last up to 40 s after the load, but rebuild nothing.
