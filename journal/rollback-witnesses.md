# Waiting for witnesses, and simulating them

## Problem

A restarted control node asked the 3 storage witnesses of each group for their positions, and served after 2 s whatever they said.
A review of lost data found by reading that a rollback of all voters then goes unnoticed while two witnesses are down. It rated the fix as a trade: time for a right answer.
A review of the code counted five kinds of evidence in 1,450 lines, and found that the simulation ran neither of the two that reveal a short rollback:
it passed no `RecordCommit`, and `node.Base.Go` did nothing there, so no gateway reported positions or clocks.

## Options for the wait

| option | result |
|---|---|
| Wait for 2 of 3 at every start | A single restart, as in an upgrade, would need two storage domains, although its peers never stopped. Rejected. |
| The same, unless a peer says that it is verified | A verified peer may itself lack a position and refuse requests. The restarted node would lead without that position. Rejected. |
| **The same, unless another voter passes on its finished survey, with the position that it lacks** | Chosen. Control nodes serve `ListCommits` too. The witnesses keep a lead of 2 s, because a voter's log may be behind. |
| Let `accept-rollback` end the wait | It promises to change nothing without evidence, and scripts poll it while storage nodes start. It would also discard the positions of witnesses that return. Rejected. |
| **`group skip-witnesses`** | Chosen. It is kept in memory only, needs no log entry, and a witness that returns still stops a restored group. |
| Refuse only the affected group | The root group would then be confirmed, and storage nodes would act on restored disks. So the node waits as a whole. |

**Wrong guess:** previous members matter only until the fence that follows their replacement. A simulated run (seed 38) showed unverified voters passing three fences in 8 s,
because a fence checks only known evidence. The root group could thus replace two dead witnesses by empty ones and fence. Previous members now count until they are released, which needs a verified group.

## One package

`cluster/witness` has the rule, the gateway's positions, the storage node's checks, the leader's recorder, the survey and each replica's ledger with the check of fences.
History points stay in `clustermap` and `root`, because they are fields of the replicated map; the package's comment names them.
A model's review of 33871786 proposed deleting the gateways' positions. They stay: they are the only evidence when the storage witnesses failed at the time of the write.
So the code did not shrink, as the review had estimated (170 lines); the survey is new.

## The simulation

`control.Core` builds the index service, the recorder, the verifier and the supervisor for both a real and a simulated node. They call through `rpc.Client` and `pace.Runtime`.
The gateway's two loops became ticks of `Base.Repeat`. Simulated gateways all have the true time. Tenant epochs and the announcement of a loss are still not simulated.

The scenario `short-rollback` restores all control disks by 500 ms of writes. Its first version ran 2 s, and found a planted loss of all positions only at seed 26, presumably because a fence or a new epoch usually gave the rollback away.
It never found the old timeout in 100 seeds: the root leader suspects many silent nodes only after about 10 s, and the one reachable witness had the position. With a partition of 20 s and that witness emptied, the defect fails from seed 2 on.

Two failures of the first runs were the scenario's. If the root group loses nothing, its fork extends the original, and the oracle followed it. The other is a real limit:

**Open.** A root leader without a replica of the restored index group cannot see the rollback, and confirms the restored history. That group still refuses requests, so no answer is wrong.
But the newest disks are then reported as a rollback when they return, and need `accept-rollback`. The scenario returns them only if every root voter has every group.
The leader could ask the other groups' voters, but must not wait for a group that is down, and must tell a lagging voter from a restored one.

With the final scenario, the planted loss of all positions and the planted timeout each fail within the first 3 seeds (`test/planted`).
On real processes, `rollback_with_silent_witnesses` gets 404 for 5 of 5 lost puts on 33871786, and 503 now.
`write_erases_rollback_evidence` relied on the timeout to write without witnesses, and now runs `skip-witnesses` for that.

## Nodes that keep a discarded map

An independent model tester found that restored voters keep taking epochs while they wait (43 against the newest disks' 23), and running nodes kept that map when the newest disks returned.
No answer was wrong, but puts got 503 until those nodes restarted. Two earlier bugs had the same shape (`*_overtakes_epoch`), and were fixed by refusing single admin requests.

| option | result |
|---|---|
| Refuse every command that takes an epoch while the history is unconfirmed | Registrations and liveness must work, or the witnesses cannot be reached. Not built. |
| A node replaces an untrusted map by a trusted one of a lower epoch | Pins, `WaitForEpoch` and every cache assume that epochs only rise. Not built. |
| A heartbeat names the epoch of an untrusted map, and a trusted root group raises its own above it | Chosen. The node then replaces its map by the existing path. |

The rule is safe because the same state follows from that many entries that change nothing, which a root group could always commit.

- I4: pins of the discarded epochs are only too high. A receipt of such an epoch still needs a member and an incarnation of the true map, and the command requests a fence above it.
- I13: evidence is a branch id with an epoch, and skipped epochs belong to the newest branch, so they contain no other history's point. An unconfirmed or contradicted group raises nothing, so old disks cannot chase the newest.

The command needs feature level 3, and does not enter a later recovery generation, which only a loss may start. In those two cases the nodes still need a restart.
`wait_for_witnesses_overtakes_epoch` fails without the rule (puts refused for 40 s), and passes with it.

## A verified node that gets a restored group

A model tester let the root group replace a waiting voter by a spare that had kept running. The spare was verified for life, so as the leader it served the restored state.
A node now serves each group only once its own survey of that group has been complete (`Verifier.IsGroupVerified`). A new replica therefore needs one answer of a voter, or two of witnesses, which it polls each second.
A review found that the report and the skip had stayed per process: one `skip-witnesses` exempted every later replica, and a verified node neither reported a wait nor accepted a skip.
Both are now per group. A skip covers the replicas that wait when it arrives, and ends when the replica leaves the node.
