# Repair after a gateway's crash

## The problem

A put is acknowledged at two copies, and only its gateway knows whether the third write succeeded. So when a gateway process ended without a final heartbeat, the root group reconciled every placement group.
For 2 billion keys that is 432 GB of lists, 9,600 CPU-seconds and 5 to 29 minutes of a degraded status (calculated from 36 bytes and 0.8 µs per reference). A clean stop did the same if a root election preceded the next start,
because only the leader's memory had the final heartbeat. And a gateway that never returned caused no pass at all, so its gaps waited for the hourly audit.

## Options

| who remembers the recent puts | result |
|---|---|
| Storage nodes, by gateway; members exchange their recent stores | Not built. It needs no index, but a new protocol between members, and it copies the bodies of puts that never committed. |
| Index replicas, by gateway | Not built. It lists the least, and an absent gateway's record never overflows. But every command in the log would have to name its gateway. |
| **Index replicas, for all gateways** | Chosen. One more field of `ListReferences`, and no change of the index's log. It lists the other gateways' puts too: 20 s of 20,000 puts/s are 14 MB per copy (calculated). |

| how a put is dated | result |
|---|---|
| The time of a heartbeat, minus the age of the oldest write | It needs clocks that agree between the root and index leaders. |
| The epoch of its receipts | A restored replica cannot tell from which epoch on its record is complete, because earlier commits may have any epoch. |
| **The group's floor when it applies the put** | Chosen. A published floor is committed in every group, and a store starts before its command is sent. A restored replica is complete from its floor plus 1. |

A gateway's heartbeat names the floor that it knew before its oldest unanswered store. The root group replicates that, and the final heartbeat, in its header: about one small command per fence.
The leader accepts a floor only once a heartbeat has returned its nonce. Before that, the gateway may still hold failed writes that only an earlier leader had received.

**A silent gateway.** Replicas remember 2 minutes or a million puts, so a pass at the gateway's return a day later would list everything. The pass therefore starts when the gateway becomes suspect, and repeats every 30 s, since
a gateway that is only cut off from the root group keeps writing. Each one moves the gateway's floor up. These passes degrade no placement group: the status would flap for as long as a gateway is down.
The alternative was to have such a gateway mark its stores, as an unregistered one does. That ends the repetition, but adds a report from storage nodes whose loss must be handled.

**When a full pass remains:** the process never registered, or ended within its first two heartbeats; every replica of a group that answers has restarted or overflowed since the floor; or, for one placement group,
no node has a listed body. The last is usually a body that was overwritten and collected, which only a full list can tell from a loss.

One list suffices, unlike in a full pass. It comes from the replica's memory and not from its store, and an omission delays a third copy until the audit but deletes nothing.

## The model

`experiments/reconcile-model/run.sh recent` adds the gateway's heartbeats, its crash, replicas that forget, and the pass. With all rules, three scenarios are exhausted without a violation (16.3 million states).

| removed rule | result |
|---|---|
| the pass waits for a new fence | a commit that was in flight lacks its third copy, in 6 steps |
| the floor is that of the oldest unanswered write | the same, in 13 |
| a forgotten put means a full list | the same, in 10 |
| a group lists its puts even if their keys have moved away | the same, in 12 |
| the pass deletes nothing | an older body is left in one domain, in 6 |
| the pass is not `done` | the same, in 10: a previous member drops its copy |

The last row first showed no violation. My model had attributed the older put to the crashing gateway, which then could not settle before that put had all its copies.

The simulation checks each reported recent pass against the acknowledged puts. Its first 36 seeds passed without running a single one, because its heartbeats had no nonce; the count of events showed that.
With the nonce, 24 seeds ran 455 passes, and three planted defects are caught by the seeds 1, 11 and 16.

## Measured

`gateway_crash_lists_all_references.py`, with 20,000 keys on a busy machine: 33871786 scans 160,000 references after each crash, and this design none, also with 500,000 keys. `certkv status --wait` succeeds 8 to 9 s after the gateway's start in both releases. In two further crashes, the status was degraded for 1.1 s after the
gateway's registration, of which the delay of a fence is 1 s.
