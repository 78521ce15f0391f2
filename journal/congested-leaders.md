# Fewer rounds for a congested leader

## Problem

[At full size](scale.md#the-third-round), the busiest control machines received 20,000 to 25,000 packets/s whenever the cluster fell behind, while their nodes used about one core of three. Leaders then lost their quorums.
A gateway sent a round every 2 ms however late the answers were, so 50 gateways without affinity could send a leader 25,000 packets/s. From 100 ms on, a round's terms time out, and it is sent a second time.
0.1.0 spaced rounds by up to 5 ms, following the round trip; the event loop had dropped that.

## Options (only the last was built)

| option | verdict |
|---|---|
| Space all rounds by the mean round trip, as 0.1.0 did | One slow group delays the others. |
| A window of outstanding batches per group | The groups then leave at different times, each with its own requests for terms: more packets at moderate delays. Held lookups also need a timer. |
| Use the check for overdue calls | A slow commit or list would delay gets. |
| **Chosen:** while a group's last batch took 40 ms or more, a paced gateway sends its lookups every 16 ms | All congested groups share that round. One fast batch ends it, so a pause for garbage collection has no lasting effect. |

## Measurement

One machine: 3 gateways and 3 control nodes, `small` at 15,000/s for 6 s, alternately. `tc` limits the packets to all control nodes together. No request failed.

| packets/s | get p50 / p99 before, ms | after |
|--:|---|---|
| unlimited | 1.9 / 3.4 | 1.8 / 3.2 |
| 4,000 | 17 / 26 | 18 / 27 |
| 2,500 | 57 / 73, 61 / 78 | 39 / 59, 40 / 60 |
| 1,500 | 161 / 549, 97 / 391 | 69 / 96, 72 / 393 |

This setup lost no leader, so it does not show that the change prevents the collapse. **It was not run on separate machines.**
