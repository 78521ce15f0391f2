# Monotonic clocks that stand still

## Problem

The fault model allows any pause, and every test paused a process with SIGSTOP, during which `CLOCK_MONOTONIC` advances. In a suspension it does not, and QEMU also stops `CLOCK_BOOTTIME` while a virtual machine is paused.
A review of clock_gettime(2) found that, and a stub in place of the vDSO's function reproduced it on 33871786:

| script | suspension | pause; the wall clock steps at once | pause; it steps late or never |
|---|---|---|---|
| `suspended_gateway`, 20 s | A put replaced a later one, a deletion hit a recreated tenant, and a revoked token got a value and a list. | the same | the same |
| `suspended_cluster` | An expired key got 200, and then it and lists got 503 for over a minute. The status blamed three right clocks. | An expired key got 200. | With only the control nodes paused, an expired key got 200. |

Both pass now. No real machine was suspended or paused.

## Options

| question | option (reasoned, unless chosen) | verdict |
|---|---|---|
| How does a gateway notice? | Read `CLOCK_BOOTTIME` everywhere | Go has no vDSO call for it, so it costs a system call per reading, and it misses a paused virtual machine. |
| | The larger advance of the wall and monotonic clocks | Every step would fail the open requests, and a wall clock that never steps shows nothing. |
| | A group's elapsed time in each reply | It comes with every read and write, but stands still without a leader, and admin changes must work without index groups. |
| | **That, the uptimes of the root group's replicas, and the boot clock** | Release 33871786 already answers both kinds of request. The boot clock covers a gateway that is suspended with its cluster. |
| What does it do then? | Subtract the pause from every instant | The pause is known only roughly, and the offset would be global to the process, which tests share. |
| | **Refuse what began before it** | One comparison. A pause of 1 to 9 s fails requests that SIGSTOP would only have delayed. |
| What does a leader do? | Add the suspension to elapsed time, as with SIGSTOP | Keys would get 404 at once. But the kernel takes that duration from the hardware clock, so a wrong one would end TTLs and stored results. |
| | **Treat it as an outage** | It is the rule for elections, including the limit of a week. After a suspension of over 60 s, keys that expired in it get 503 for 30 s. |

`bootclock.Read` took 126 ns, against 90 ns for `time.Now` (one run, on a loaded machine). A get makes one more such call, and a batch of lookups two. Throughput was not measured.

## What the boot clock alone would have missed

- The voters' samples are extrapolated with the monotonic clock, so after a pause the median is old for up to 300 ms. A sample is now unusable if its probe preceded a step forward of the local wall clock.
- The gateways' samples are extrapolated too. They agreed with the stopped clock, and so *refuted* the voters' right time. Refusing only the keys in doubt until the next sample would have made a real step of the clocks prolong TTLs for 5 s, so requests with an expiry wait for that sample.
- A source's first reply has nothing to be compared with. The first version took that for "no pause", and only asked the root group's other replicas before an admin change.
  An independent test broke it twice: with a rolling restart of the control nodes during the pause (2 of 2 runs), and with a move to a new group (1 of 3).
  A request now waits until a source that was known at its arrival has answered after that first reply. Refusing it instead would fail requests at every restart of a control node.
- That wait had no end after a restart of all control nodes while no index group served, which is when recovery commands are sent: the first admin change got 503 after 9 s, if it arrived before the gateway's next sample of the uptimes.
  Sampling more often would only have narrowed that window. A reply now carries the process's wall clock, which joins its uptime to its predecessor's if it has advanced like the gateway's monotonic clock.
  Taking a larger advance for a pause would also catch `paused_gateway_misses_control_outage` for admin changes, but one node that restarts with a wrong clock would then fail every open request. So it only leaves the question open.
- Usage, metrics and scrape targets need no reply with a time, and a revoked token got all three after a pause of 8 s (`paused_gateway_shows_metrics_to_revoked_token`). They now repeat the survey that confirms the tokens.
  A read from the root group would have left the gap open while that group has no leader, and a sample of the uptimes after a restart of the control nodes. Each of these requests costs a round trip more, which concurrent ones share.
- The Workers KV routes that list and describe namespaces had the same gap, which the same script showed. They already read the tenants from the root group, so a second lookup of the token after that read closes it.

## Gaps that stay

| script | fix that was considered, and not built | why not |
|---|---|---|
| `paused_control_nodes_serve_expired_key` | Each lookup carries the gateway's wall clock. | Every batch of lookups would take the lock of the node's samples, and one wrong gateway could start outages between its regular samples. |
| | The gateway repeats a lookup after a clock sample, if the group's elapsed time has fallen behind. | Every election looks the same, so it changes the path of all gets around a failover. |
| `paused_gateway_misses_control_outage` | A write waits for an uptime after each election. | It costs a round trip, and a restarted process has only its wall clock to show the pause. |

`paused_control_nodes_serve_expired_key` was fixed later, with the first of those options. Both objections were wrong: the lock is taken once per batch, and a sample that the monotonic clock
has extrapolated from the last report cannot contain a step. Only a sample that shows a pause is recorded. The SDK calls below now end at a detected pause, in place of the wall clock's test.

A fix of `paused_gateway_misses_control_outage` was built with the option above (ae86c7f8), and undone. Replies carried the term of their elapsed time, a new term counted as a new source,
and `Execute` named the term of the gateway's sample, because a write can reach the new leader before any reply. Its script passed, but requests then depended on the root group's uptimes after every election.
With it, `known_wrong_gateway_confirms_clock_step` expired a key early and `admin_change_applies_twice` failed its set-up twice; neither was traced. 22 of 200 simulation seeds failed until d6cf7ea0 let simulated gateways sample the uptimes.

A pause of the gateway together with a leader that nobody can replace changes no term, and is open too (`paused_gateway_and_leader_apply_old_put`). A running follower's clock could show it.
[pause-checks.md](pause-checks.md) has the later fix of both.

## Every use of elapsed time

These come from a search for `time.Since`, `time.Until`, `Sub`, `After`, `Before` and `performance.now`, and were judged by reading. A stopped clock makes each duration too short.

| node | use | effect of a pause | now |
|---|---|---|---|
| gateway | a request's age, from the sockets' instants | old writes and admin changes apply | refused |
| | conversion of a deadline to a group's time | early, but the retry took a new one | refused |
| | confirmation of tokens (4 s), and contact with control nodes (60 s) | revoked tokens work | void after a pause |
| | duration of an upload with an idempotency key | a repetition outlasts its stored result | refused |
| | SDK calls whose first attempt was answered (10 s) | another call's retry is taken for theirs | also ends by the wall clock; a pause without a step remains |
| | issued deadlines | early, so the client takes another | unchanged |
| | rate limits, quota samples, hedges, admission, caches' shares, metering | cost time, or last a period longer | unchanged |
| control | elapsed time | deadlines and stored results last longer together, as without a leader | unchanged |
| | the accepted clock, and samples of voters and gateways | expired keys are served | an outage |
| | deadline of an admin attempt | an abandoned change applies, if the paused node still leads | boot clock; a pause of the whole root group remains |
| | age of the answers to a revocation's survey | an answer of a process that has restarted is used | boot clock, and a repeated survey |
| | confirmation of an incarnation | a replaced process stops later; rejoining keeps it from voting | unchanged |
| | Raft's ticks, waits for witnesses and tenants, failure detection, repair and purge delays, moves' timeouts | each wait is longer; no lease exists | unchanged |
| storage | download holds, retries, scrub and compaction intervals, watchdogs | copies stay longer; pins use epochs | unchanged |
| all | a certificate's age, if the wall clock is past its end | expired certificates work longer | boot clock |
| Go and TypeScript clients | age of a cached deadline, retry timeout, avoidance of endpoints | the cluster enforces the deadline, so a call takes a round trip more or ends with an unknown outcome | unchanged |
| | retention of an unknown call's retry token | kept longer, which is the safe side | unchanged |
| command line | `status --wait`'s age of reports | stricter | unchanged |
| | timeouts, checkpoint intervals, progress | cost time | unchanged |

The survey needs an instant at which a majority's processes all had the revocation. It now repeats until it has counted no new process, so the start of its last round is such an instant, without a clock.
That costs each revocation at least one more round trip. `TestResponseOfAProcessThatHasRestartedAcknowledgesNothing` fails without it.

For a pause of the whole root group, a call from the leader to the gateway before each proposal was considered, and not built: the pause can begin while its reply waits in the leader's socket.
That shows only that the commit can be late. A leader that holds later changes back until the gateway's confirmation would keep their order, so the case is open.
The same holds for the last message of any protocol, so the known issues list the case as outside certkv's reach.

[docs/design/clocks.md](../docs/design/clocks.md#limits) has what remains of the mechanism's own cases.
