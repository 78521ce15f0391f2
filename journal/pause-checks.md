# Pauses that overlap an outage, or include a leader

## Problem

A gateway learned of its virtual machine's pause from a group's elapsed time or the root leader's uptime ([stopped-clocks.md](stopped-clocks.md)). Either can stand still too:

| case | script or test |
|---|---|
| The group has no leader during the gateway's pause. | `paused_gateway_misses_control_outage` |
| The leader is paused with the gateway, and nobody can replace it. | `paused_gateway_and_leader_apply_old_put` |
| The root leader is paused with an admin change in its socket. | `TestAdminAttemptExpiresByTheUptimeOfAnotherVoter` |

## Options

The chosen ones were built, and so was the last that lost. The others were reasoned.

| option | verdict |
|---|---|
| Count the outage, as the voters' wall clocks measure it, into elapsed time | Wrong clocks would then end TTLs and stored results. |
| Refuse every write that arrived before an outage | It measures nothing, but every election would fail the writes in progress. |
| The leader compares the voters' wall clocks with the gateway's extrapolation | Every step of a clock would fail requests. |
| A follower that has lost its leader forces a new term | Too late: the resumed leader appends the write before it hears from anybody, has the longest log, and commits it in the next term. |
| The leader then truncates its own uncommitted entries | Probably safe, but Raft's library has no such operation. |
| Storage nodes put their uptimes into receipts | Free for puts, and it would close the remaining gap for them. Deletes have no receipts. |
| Read the uptimes of a majority before every batch of writes | It closes every gap but a paused majority, for a round trip per write. |
| **The same, but only when the leader says that elapsed time is no proof** | No round trip while the term holds and the group has a spare voter. It was [replaced](#one-survey-before-every-write). |
| Admin: refuse a change once one with a later time request has started | It needs no clock, but concurrent changes would keep refusing each other. |
| Admin: hold later changes until the gateway confirms the earlier one | It keeps the order, but not the limit of 9 s, and a dead gateway delays every change. |
| Admin: the gateway waits for a majority's uptimes | After a rollback or `declare-lost` its map names the wrong voters, which would block the recovery commands. |
| Admin: the root leader fetches a majority's uptimes for the time request, and again for the change | Two more round trips. The time request then waits for the followers, so `admin_retry_revives_revoked_token` could no longer place its partition. |
| **Admin: the gateway converts the deadline with its regular samples, and the leader checks it with a majority** | One more round trip between control nodes. A voter without a sample from the last 15 s is not checked, so a wrong map blocks nothing. |

## How it differs from the attempt that was undone

ae86c7f8 made a new term an unknown source, so *every* request, also a get, waited for the *root* group's replicas after each election. Now only writes without a client's deadline wait,
and only for the voters of their own group, which the leader names. Nothing here reaches `clocks.Leader`, so the evidence on expiry is unchanged.

## What failed

- The first version kept a group's voters until a response replaced them. After `declare-lost` most of them were dead, so the survey failed and no write was sent that could have brought the new list.
  7 of the first 50 simulation seeds failed, at least one of them for the next reason instead. A failed survey now drops the list.
- Simulated nodes reported no wall clock with their uptimes, and simulated gateways took no regular samples. So each restart left a gap, which the first write found, long after.
  Gateways now sample the uptimes with each report of their clock, which also follows every failed call, and the simulation runs that code.

## Cost of the conditional survey

A write without a deadline takes one more mutex and map lookup in the gateway, and a batch has a few more bytes. Throughput was not measured.
The first such write after an election is refused once, and repeated after one survey. Voters that restart with stepped wall clocks cost the waiting writes a 503, because a pause gives the gateway the same replies.

## One survey before every write

That first design left two scripts failing. A paused majority commits without any running voter (`paused_gateway_and_majority_apply_old_put`). And a leader notices a failed voter only after up to 3 s,
so a pause that started by then was not checked (`follower_stops_during_pause_applies_old_put`). No condition can close the second: whatever the gateway knows is from before the pause.
So the survey became unconditional, and the leader's judgement of its spare voter was removed. The options were reasoned, and the last was built.

| option | verdict |
|---|---|
| Wait for all voters | It shows a paused majority, but one distant or silent voter would delay every write. |
| Only storage nodes' uptimes, in the receipts | No call for a put. But a delete has none, a large cluster's gateway lacks an earlier sample of most nodes, and a running follower would not be asked. |
| Survey inside the commit's batch | The shortest time between check and commit, but a round trip more for every put. |
| **A majority of the voters and 2 of 3 fixed storage nodes, once per round, sent with the stores** | 6 small calls per round and cell. The fixed nodes always have an earlier sample. |

- The storage nodes are the members of one placement group, chosen by the gateway's id. Those of each index group would multiply the calls.
- They cannot refuse a write by their silence, because the recovery commands must work without them.
- A survey that is over 250 ms old at the commit is repeated, as after a slow store.
- `GetUptime` runs on the event loop. The time request of `CallAdmin`, which surveys used before, starts a goroutine.

Two clusters of 3 control and 3 storage nodes, without and with the change, were loaded at once on 8 cores with plain HTTP puts of 1 KiB (`workloads/put-only.json`, 3 runs of 6 s per rate, steal 0.2%).

| puts/s | server CPU per put before, in µs | after | p50 before, in ms | after |
|---|---|---|---|---|
| 100 | 6329, 5229, 5565 | 6908, 5637, 6107 | 4.6, 4.0, 4.1 | 4.7, 4.0, 4.1 |
| 2,000 | 559, 606, 650 | 628, 568, 587 | 10.9, 11.1, 10.0 | 10.4, 12.9, 12.2 |
| 10,000 | 226, 222, 201 | 233, 228, 206 | 34.8, 32.0, 25.7 | 35.8, 35.6, 27.4 |

So a put costs 9% more without rounds and 3% more in full ones; at 2,000/s the noise hides the difference. Deletes were not measured.
At first a full round left without its survey, which then followed the stores. Alternating runs of that version cost 0 to 13% at 10,000/s.

The survey also hid the planted defect "collection without pins" (found in 0 of 5 runs). Its scenario paused every storage node and then requested a reconciliation, which now waited 1 s for the witnesses.
The pause grew from 1.3 s to 2.5 s, so the nodes became suspect and their groups got other members. The scenario now pauses them once the epoch has advanced, and finds the defect in 4 of 4 runs.
A wrong guess was that the puts' own survey timed out and made them store again: write deadlines, which skip it, changed nothing.

## What remains

A pause of the gateway and of every node that answers equals no pause with one domain cut off. A pause that starts after the survey, includes the leader and causes no election delays the writes in flight, like SIGSTOP.
Restarted voters whose wall clocks are behind by the length of the pause hide it from the voters' part of the survey.
A pause between the root leader's check and its proposal delays the change in the same way. Names are resolved before the check.
An admin change is not checked against a voter that its gateway cannot reach.
