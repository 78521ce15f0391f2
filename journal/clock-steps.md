# Surviving wrong clocks

## Problem

Group time followed the median clock and never went back. Deadlines, retention and expiry all used it. On 33f4980, two of three clocks that were a day ahead for 3 s
deleted every key due that day, and froze group time for the day. Later TTLs were ignored, a range move carried the time to its target, and no result expired,
so the group refused all writes after 10.5 million. With one voter down, one wrong clock had the last effect too, and blocked puts with a TTL.

## Options (reasoned, not built, unless chosen)

| question | option | verdict |
|---|---|---|
| Deadlines and retention | Group time, with a limit on its rate | It still stops when the clocks are behind. |
| | **Elapsed time**, continued by each leader's monotonic clock | Never too fast, so results outlive deadlines. It differs between groups, so a move converts it. An idle group logs an entry every 5 s. |
| A large step | Wait for an operator | Every restart after a night's downtime would need one. |
| | One delay | Either too short to correct a clock, or too long after each restart. |
| | **10 min; 30 s if no leader saw the step and no voter contradicts it** | Clocks that all start with the same error look like downtime. |
| Going back | Never | The effect of an accepted jump, or of one under format 1, would last as long as the jump. |
| | **After all expired heads are removed** | Nothing is left that could return, so I5 holds. |
| A TTL under disputed time | Refuse the put | A wrong clock blocks writes. |
| | Count from the earlier time | After real downtime the key would vanish early. |
| | Count from the later time | With a clock a year ahead, the key lives for a year. |
| | **Count from the later time, and also by elapsed time** | A second index record per key with a TTL. The reported `expires_at` can be too late. |

Reads do not apply the elapsed expiry. A move converts it with some delay, so a key that the source reported absent could return in the target. Only a sweep applies it, and
reads get 503 from 1 s after it until then.

## Wrong guesses

- The first version accepted a step back after 10 min. TTLs would then count from the wrong time, and end a day early after the correction. Such a step must now last as long as its size.
- The simulation failed 2 of 60 seeds, because it took `expires_at` for the earliest end of a key. Those puts used to be refused. It now takes the earlier of that and the call's time plus the TTL.
- A step in a leader's first sample was taken for downtime. A fault test once stepped all clocks during a transfer of leadership, and that group accepted a day after 30 s.
  A new leader whose wall clock has left its monotonic one now assumes a jump. The first fix required equal sizes, which a minute without a leader or an earlier step defeated.
  Steps that cancel each other are still missed. The same coincidence then made the status report 24h0m1s, so large steps are rounded to minutes.
- Expiry was not the only user of the wall clock. TLS would refuse every peer on a node that is over 30 days behind its certificate, so a node now verifies as of that certificate's issue at the earliest.
  A start with a clock [beyond the certificates' end](bugs/kb42-clock-past-certificates.md) still disconnects its node, because the alternative is to accept expired certificates.

## Whether a group's time caused two void benchmarks

Two runs of 0.1.0 each reported about 700 wrong answers, and an offset of the generator's clock reproduces such counts as wrong expiry times. The other suspect was a group's time
that falls behind during a stall. On 33f4980, a preload of 150,000 keys with TTLs ran through pauses of all nodes for 3, 4, 7 and 3 s, and had no wrong answer (one run).
`TestPausesAndStallsOfAllNodesKeepGroupTime` finds none on the current code, with disk stalls too. Its first version also held gateways to the reply limit while they were paused for 12 s.
