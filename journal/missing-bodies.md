# When a body counts as missing

## Problem

The root leader kept the latest report of each placement group, and a member reported every body that it could not pull. So a failed fetch looked like a loss.
A storage node that could not reach its peers fired the critical alert ([operating-procedures.md](operating-procedures.md)), and overloaded sources showed 7,128 missing
bodies for 6 s of a domain's repair. `TestCutOffStorageNodeMakesNoBodyMissing` got 41 missing bodies before the change, and gets 0.

## Options (reasoned)

| option | verdict |
|---|---|
| Ignore reports while another member counts as reconciled | That member may have lost its copy since, or never received it. While the group has previous members, it is not asked again until its audit, so a real loss would be hidden for up to an hour. |
| Intersect the reports of all members | Previous members send no reports, and neither does a member that believes itself complete. |
| A member reports only if every source that is up answered | One cut-off member would hide a real loss from all three. |
| The root leader asks the storage nodes itself | Its work would grow with the bodies (I9). |
| **Chosen:** a report names the sources that answered, and the leader needs evidence for each node that is up | See below. |

A member or previous member is known to lack a body if it reported that itself, or answered a member's fetch without it. A body is missing if that holds for each
one that is up. The leader evaluates this when it is asked, against the current map. So the count rises as soon as a silent holder becomes suspect, and falls as soon as it returns,
with no further pass. If every source answered, one report suffices, as before. Otherwise the reports are intersected, which covers only the 8,192 hashes that a report names.

During an upgrade, an older storage node names no sources, and so gives evidence only about itself.

## Unresponsive holders

A node that was up, answered no fetch and sent no report kept a real loss out of the list, and the only sign was a degraded count.

| option | verdict |
|---|---|
| Count its bodies as missing after a timeout | A member that is cut off for longer brings the false reports back. |
| Declare a node suspect when members cannot fetch from it | One cut-off member would take its healthy peers out of service. |
| Have it run a pass, and trust the report | A pass reads only the index in memory, so a node whose reads hang reports every body. |
| **Chosen:** a third result, *unconfirmed*, with the nodes and the keys, a metric and an alert after 5 minutes | It states what is known. A cut-off member also causes it, and the manual says how to tell the two apart. |

A group on which no member that is up has reported since its start is unconfirmed too, without keys: no report can name them.
While a node of the group is down, the report must also follow the member's last missed write. Without that, a new leader showed a known loss as neither missing nor unconfirmed until the next report.

## Removal

The manual asked operators to check `certkv missing` before they removed a node that was down. That list can be empty while the question is open, and a removal is permanent.

| check | verdict |
|---|---|
| Refuse while a group has a report of missing bodies, or no complete copy on a node that is up (the first design) | It passes on the absence of a report. A new leader has none, and a member repeats a failed pass only every 16 s. `TestLastCopyIsNotRemovedAfterRootLeaderChange` removed the last copy with it. |
| The same, but not in a leader's first 30 s | A paused or overloaded member outlasts any delay. |
| Require a member that the replicated state lists as reconciled | That state does not know of a third write that failed while a member was down, or of a loss that was reported to the previous leader. |
| Require a whole `reconcile` first | Correct, but it lists every placement group and waits for every node, for the removal of one. |
| **Chosen:** order a pass of only the node's groups, and require one other member that is up to report each as done | See below. |

The pass must have a floor above the epoch at which the leader was elected, at or above the last state change of each node of the group, and above the member's last known loss.
So it lists every put that the stopped node took part in. The floor follows from the state and not from the time of the request, so a repeated request finds the finished
passes: at 10 million bodies per node they outlast one request. In the fault test, a removal right after an election succeeded within 2 s.

## All holders down during a slow repair

A successor reports on a placement group only after its pass, and a low repair rate queues that pass behind others. With three holders killed and 32 KiB/s,
the status said "degraded" while gets failed, and `missing` named all 4 surviving nodes as unresponsive (`dead_holders_show_as_degraded`).

| option (reasoned) | verdict |
|---|---|
| Make every unconfirmed group critical | Groups are also unconfirmed after a restart of all storage nodes, while gets succeed. |
| Run the passes of such groups first | It shortens the wait, but a running pass still delays the report. |
| **Chosen:** a group is *unreadable* if every node that has ever reconciled it is down | The replicated state already has those nodes, so it needs no report. It also counts a group without bodies, until its report. |

A node now counts as unresponsive only after a member has fetched from it in vain. While a group is unconfirmed, the count of missing bodies is shown as a lower bound.
