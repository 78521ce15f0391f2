# CPU per entry, idle CPU and failover time

A log entry costs little computation. It costs wakeups, system calls and syncs on five processes. All figures are from `go run ./experiments/consensus-cpu` with
`GOMAXPROCS=2`, on a 32-core VM that other work kept at a load average of 60 to 90. That inflates CPU times and makes latencies meaningless, so only alternating
runs are compared.

## Structure (reasoned, no alternative built)

One lock covers all groups, and whichever goroutine brings an input steps the protocol, so a frame costs no handoff to a Raft loop. Messages use varints, because
the library's messages only have reflection-based marshalling. A change of the commit index alone is never written. Commit announcements ride on the next append
or heartbeat, and followers apply once per tick.

## Sending an entry only to a quorum

A proposal goes at once to two of the four followers. The others get one merged append per tick, or after 5 ms if the entry has not committed. To Raft this is
network delay. 6 processes, 6 groups, one 2 KiB entry per group every 16 ms; CPU in ms per entry over all processes, ticks included:

| Version | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| All followers at once | 2.80 | 2.32 | 2.34 |
| Quorum first, aligned ticks | 2.42 | 2.02 | 2.12 |
| And the hedge timer cancelled at commit | 2.18 | 2.03 | 1.90 |

The guess was a gain of 40%; it is 13 to 22%. At one entry per 8 ms, quorum first against all at once gave 1.67/2.38, 1.95/2.03 and 1.69/2.09, and in a second
series 1.46/1.23, 1.46/1.50 and 1.51/1.87. Where it lost, the median commit took 7 to 9 ms, so the hedge fired for most entries. At a load average of 25, the final
version against the first gave 2.32/2.89, 1.96/2.81 and 2.46/2.48 at 16 ms, with median commits of 1.3 to 1.6 ms for both. A quiet machine has not been
measured. The price is that an acknowledged entry can be on exactly three of five disks for 100 ms, and that a slow prompt follower adds 5 ms.
`ReplicaOptions.IsEager` turns all of this off, and also announces commits at once.

The remaining lever is the number of entries: fewer groups and larger batches.

## Idle CPU

30 processes and 60 groups, in cores:

| Version | Runs |
|---|---|
| A heartbeat per 100 ms, each node at its own phase | 0.74, 0.78, 0.87 |
| Ticks aligned to multiples of 100 ms | 0.42, 0.43, 0.41, 0.39 |
| And every second heartbeat skipped after 2 s without a write | 0.32, 0.32, 0.34 |

The first guess was that frames dominate. Wakeups do: halving the frames gained 20%, while alignment, which sends the same frames, halved the CPU. Quiescence with
node-level liveness would remove the rest of the frames, and was not built.

## Elections

The library draws a timeout between one and two leases, which with a 400 ms lease leaves no room for a split vote within 1 s. Voters here campaign in a fixed
order, at 5, 6, 7 and 8 ticks, and the first two are the followers that receive entries at once. Aligned ticks race with the heartbeat, which would let two ranks
start together, so a message that arrives while a tick is overdue counts as following that tick. A late tick counts once, so a paused process suspects nobody.

In virtual time, with 20 ms round trips and clocks skewed by up to 1 s, 450 crashes, pauses and partitions of the leader took 520 to 629 ms until the next commit
(`TestFailoverTakesLessThanOneSecond`). A leader hands over after 8 ticks without a completed sync, or 30 without a completed apply, to a follower whose disk is
ahead of its own.
