# Proving that a clock sample is fresh

## Problem

Expiry follows the median of the voters' clocks, and every frame carries its sender's clock. A frame that waited in a socket has an old
sample, which the leader took for a new one: after a pause of all control nodes, a get returned a value 9.5 s after its expiry
([independent-check.md](independent-check.md)). The first fix distrusted a sample that fell behind its predecessor, for 10 ticks. That left two gaps:
a delay that lasts longer, and one that grows by less than 500 ms per frame. `TestLastingDelayDoesNotSetMedianTimeBack` shows the second.

## Options (reasoned)

| option | verdict |
|---|---|
| Distrust lagging samples for longer | A one-way message cannot distinguish a delay from a clock that was set back, for any length of time. |
| Echo the receiver's clock in the frame header | It proves freshness, but release 0.1.0 drops such frames, so a rolling upgrade would fail. |
| Use rejoin's poll and report | It has a nonce, but a report waits for the peer's disk. |
| Put a time into the context of Raft's own heartbeats | While reads are pending, every heartbeat's context is taken. |
| **Chosen:** an additional heartbeat, whose context is the leader's monotonic time | Every release echoes it. It shares the frame of a message that is sent anyway, about 3 times a second per peer. |

A sample counts only if the round trip of its probe took at most 1 s. Without such samples from a majority, the leader refuses requests and the gateway retries.
Refusing only the keys that could be due would gain nothing, because read barriers time out after 1 s too.

Probes also accompany appends, so a new leader has samples when its first entry commits (`TestNewLeaderServesWithMedianTime`).

## Two medians

Reading this code showed a second way to serve an expired value. With one of 3 voters down, the lower median of two samples is the slower clock, so one clock
that is behind stopped group time. The upper median would expire keys early instead, and the leader cannot tell which clock is right.

| option (reasoned) | verdict |
|---|---|
| Refuse everything while the two medians differ | A wrong clock would stop keys that never expire. |
| Break the tie with group time plus the monotonic time since it was applied | It refuses nothing, but after a restart that estimate is late by the time for which the group was idle. |
| Require a majority of all voters to agree | With 5 voters it would refuse under two failures and one wrong clock, which the median handles. |
| **Chosen:** if they differ by over 1 s, refuse only what depends on the choice | Puts with a TTL get 503 until a voter returns or the clock is corrected. With 5 voters it takes two wrong clocks. |

A write is refused by logging it with a deadline of 0. That needs no new field in the log, affects no other write of the entry, and still returns a stored result.

The first version failed the simulation in 20 of 300 seeds, after 12 had passed. A refused list returned its partial page beside the error. The RPC layer sends
only the error, but the simulation's transport passed both, and its gateway took the page. The function now returns no page.
