# A slow leader hands over

## The problem

A stress test stopped one index leader for 80 of every 100 ms, as a CPU quota does. The median get rose from 2.3 to 40 ms. With fsyncs of 300 ms, the median put rose from 25 to 472 ms.
At 70% load, 5% packet loss at a leader raised the p99 of gets from 64 to 248 ms. Each time it stayed leader and the status was healthy, because only a write that stalled for 0.8 s caused a handover.

A fixed limit cannot tell these from overload, where every node is slow, or from distance. And an election under overload makes it worse.

## What to measure

Only the last option was built. The others were rejected by reasoning.

| option | result |
|---|---|
| The leader's commit latency, against its own past | Overload and distance raise it too. |
| The leader's round trips to its followers | A throttled leader sends while it runs, and gets the answer within the same 20 ms. It also cannot tell its own packet loss from everyone's. |
| The regularity of heartbeats at the followers | Ticks and a CPU quota both have a period of 100 ms, so the leader can be on time for every tick. |
| Each node's own timers and syncs | It misses packet loss. |
| Gateways' latencies, judged by the root group | One gateway's bad link would move leaders, and a slow root leader would judge itself. |
| **Voters probe each other at random times** | The links between followers are the reference. |

The **delay** of a link is the mean excess of its round trips in the last 2 s over 1.5 times the shortest. Distance raises all of them, and so cancels. Each probe carries its sender's delay to the receiver,
its delay to other nodes, and its sync latency. A node is slow if its value exceeds 4 times its peers' by 10 ms, or by 20 ms for syncs. Each mean omits the worst peer, so one bad link blames neither end.
With two running voters there is no other link, and only disks are compared.

The node judges itself, and its probes tell the others. It then is the last to campaign, a follower whose appends are deferred, and no target of a transfer.
So the scheduler is unchanged: the map keeps its preferred leader, and the supervisor's transfer is refused until the node is fit. Changing the preference would have needed a root command, and another to undo it.

## Hysteresis

| rule | prevents |
|---|---|
| 2.5 s of evidence, which exceeds the life of a sample; one probe in flight per link | a handover for one stall, or for a change of distance |
| A recovered node is avoided for 30 s, doubling up to 10 minutes | a quick return, above all to a slow disk that shows nothing while it is idle |
| A process that uses 60% of its cores has 5 times the margins | passing on a load that follows the leader |
| A leader stays once two other voters are avoided | a rotation through all voters, if that load is not visible as CPU time |

In virtual time, with a node that is slow exactly while it leads, leadership changed twice in the first 30 s and 13 times in the next 10 minutes, returns to the preferred node included.

**A wrong guess.** Comparing links seemed enough for general slowness. But with all 3 voters stopped for 130 of every 230 ms, two were stopped at the same times, measured no delay to each other, and blamed the third.
A node's reference now includes the lateness of its own probe timer.

## Results

Seconds until another voter serves, in virtual time, with 3 and 5 voters:

| slowdown | 3 | 5 |
|---|--:|--:|
| stopped for 80 of 100 ms | 3.0 | 3.0 |
| stopped for 130 of 230 ms | 4.05 | 3.8 |
| syncs of 40 ms | 2.55 | 2.55 |
| syncs of 300 ms | 3.05 | 3.05 |
| 15% of the frames 200 ms late | 4.15 | 3.8 |

On real processes, the status showed the new leaders and named the node after 3.9 s when it was stopped for 110 of 160 ms, and after 4.0 s with 10% packet loss (`TestSlowLeaderHandsOver`).
With fsyncs of 300 ms, the median put is now 26 ms. Nine rules were removed in turn, and a test of `consensus/slow_nodes_test.go` failed for each.

No node was judged slow at 4 times saturation or under 2,000 concurrent puts, with shared CPUs or with one CPU per role (`survey_handovers.py`, one run each, 9-48% steal time).

## Cost

A node probes each peer every 400 ms, and every 100 ms while a delay is visible. The faster rate throughout would have been 80 frames per second and node.
Percent of a core per control node, alternately, with 6 nodes, 4 groups and 19-28% steal time:

| | without probes | with |
|---|---|---|
| idle | 1.16, 1.17, 1.14 | 1.44, 1.37, 1.40 |
| 4,500 requests/s | 7.16, 6.80, 6.70 | 6.72, 7.08, 7.07 |

The cost is a constant 0.25% of a core. Under load it is within the noise.

## The only busy voter

In [the runs at full density](large-runs.md), four handovers were wrong. Three leaders were 13 or 14 ms late against 0 ms, with 1.3 of 3 cores in use, and one was 41 ms late 2.8 s after a pause of 20 s.
The successors had cold caches, and refusals went on for 100 s. The rule for busy processes missed them: it needed 60% of `GOMAXPROCS`, which was 16 on 3 cores in three of the cases, and a leader that waits for its disk never gets there.

| option | verdict |
|---|---|
| A margin that grows with the CPU use | Not built. A throttled leader's delay is 30 to 40 ms, so any margin that covers load hides that too. |
| Subtract the lateness of the node's own timers | Not built. Go runs due timers before each goroutine, but polls sockets only when none is runnable, or every 10 ms. So load delays probes, and hardly timers (from the runtime's design, not measured). |
| **From a quarter of a core on, a delay counts only with evidence of another cause** | Late timers show CPU theft. Round trips 150 ms above the median show retransmissions, whereas a queue raises the median. Either must account for a third of the delay. |

- **A wrong guess:** that the probes' timer shows all theft. With stops for 130 of 230 ms, each tick came at a resumption and set that timer within the next 100 ms, so it was never late. The ticks' lateness now counts too.
- Evidence lasts 2 s. That alone did not fix the case above, and stays because a link has few samples.
- A pause's own sample gave 2 of the 2.5 s of evidence. The 2 s after a pause of 2 s or more now give none.

In virtual time, with 1.3 of 3 cores in use, the five slowdowns above hand over as fast as before. Queues of up to 40 and 120 ms cause no handover; without the rule they did, with 3 and 5 voters.
**This was not run again on separate machines.**

## Limits

- After the handover, gateways still ask the throttled node for its term, so the median get stays at 40 ms. `slow_leader_delays_all_groups` passes only with `fsync`, until term checks are hedged.
- A constant delay looks like distance. A slow apply is not measured, and hands over only after a stall of 3 s.
- A few percent of packet loss can stay below the margin.
- A loaded leader keeps its role under jitter or packet loss that causes no retransmission timeout.
- A leader whose own reads slow its syncs still hands over.
