# Revoking a token across a partition

## Problem

A revocation should hold within 5 s, and requests should continue while only the root group lacks a quorum. A gateway counted any control node's answer
as contact, so one that was partitioned with a single control node accepted revoked tokens until the partition healed. It could serve them if its side had
an index group's majority, or if the partition healed during its 9 s of retries.

Both cannot be promised without conditions: a gateway that reaches 2 of 5 root voters cannot tell whether the other 3 are down or are revoking tokens.
But the side that revokes can tell that it does not reach everyone, so the condition belongs on the acknowledgement.

## Options (reasoned)

| option | verdict |
|---|---|
| Count only contact with the root leader | Every request would stop 60 s after the root group lost its quorum, and revoked tokens would work for those 60 s. |
| Wait until every gateway has the revocation, or its lease has ended | A lease that the root group grants ends when that group is down. |
| Commit the directory's version to each index group, and check it in every request | Exact and without a timer, but it changes the log's format and every request, and does not cover routes that reach no index group. |
| **Chosen:** acknowledge after a majority of every index group's nodes has the version; a gateway asks the nodes once a second, and needs a majority of one group | No new message or field, and nothing on the request path. It costs each control node one small call per gateway and second. |

A majority of one group would keep a small side serving forever after a revocation that was committed but not acknowledged. So a gateway also needs
the root group or half of the index groups once in 60 s. Requiring all groups would turn the loss of the root group and one index group into a total outage.

A first draft made a request wait for the next confirmation. The dispatcher runs handlers in sequence after a lookup that may have taken 9 s, so that would
have broken the 10 s bound on replies. A request now waits only if no attempt has just failed, which is the case after a pause of the gateway.

## Restarted control nodes

Control nodes hold the directory in memory. One that had counted for an acknowledgement could restart on the minority side, copy the older directory there, and complete
a group's majority. This was first accepted as too narrow to matter, but `TestRestartedControlNodeConfirmsNoOlderDirectory` had a revoked token admitted at its first run.

| option | verdict |
|---|---|
| Fsync the version before answering | A write for each change of a tenant on every control node, and an old disk has an old version. |
| Count a restarted node only after a read from the root group | A rolling restart without that group would stop all requests. |
| **Chosen:** that read, or a majority of one index group among the nodes that already count | Such a majority intersects the acknowledged one in another node. It is asked only 6 s after the start, when a revocation in progress has ended. |

If a majority of every index group restarts at once while the root group has no quorum, requests now wait for the root group.

## Changing voters

The majorities were those of each side's own map, over all replicas of a group, and those of two maps need not intersect. A soak found it: a partition outlasted the repair delay,
the root side assigned successors to the voters that were cut off, and the successors completed a majority. 25 probes were served 5 to 9 s after an acknowledgement.

| the gateway's map, against that of the acknowledgement | rule |
|---|---|
| has the same last stable voters | Both sides count only those, however often the target changes. |
| has later ones | The group's record has the directory's version at the time it settled, and the gateway must have reached it. |
| has earlier ones | A node counts only while its replica has caught up and has exactly those voters in Raft. A majority of them has left that configuration before a change settles. |

| option | verdict |
|---|---|
| A node with a newer map does not count | Raft can finish a change while most of the old voters have the old map. |
| Also let the gateway count the target voters | The target can change again while they are cut off, so an acknowledgement would need a majority of every earlier target. |
| Carry the version in the index groups' logs | It needs no reasoning about voters, but changes the log's format. |

The cost: a group that finishes a change while the root group has no quorum confirms nothing until that returns. If more than half of the groups do so, tenant requests stop after 60 s, and if all do, after 4 s.
At most half of the index groups, or 4, start a change at a time.

A replica at first reported the configuration that it had processed. One whose state machine stalls behind a backlog of 4 MiB acknowledges a change of voters and still reports the earlier ones,
as a test in `consensus` shows. With a partition, it could have completed a majority that confirms an older directory; that part was reasoned, not reproduced. A replica now counts only while its log holds no later configuration.

## Replaced processes

A node with two processes is in two majorities that otherwise do not intersect: the successor completes the acknowledgement, and the replaced process the gateway's survey.
An audit found this by reading, and it was at first documented as a limit. It needs only one operator mistake and a partition, which is within the model.

| option | verdict |
|---|---|
| Compare the responder with the gateway's map | The successor can rejoin and count before any map lists it. |
| **Chosen:** a response names its process and the newest known one of each control node, and a voter that another names as replaced does not count | A rejoin quorum has saved the successor, and intersects the other members of any majority. So the acknowledgement counts only replicas that have rejoined. |

`TestSurveysCountOneProcessOfAReplacedNode` checks both rules. The fault was not reproduced with real processes.

## Declaring voters lost

`declare-lost` must work without a quorum, so one control node judged its token. On a minority side, a revoked token could declare the majority lost and split the cluster.
No rule about tokens can prevent that: the minority's state is the same whether the others are destroyed or are revoking.

| option | verdict |
|---|---|
| Accept the token if a majority of one index group confirms the directory | Safe, but the loss of 3 of 5 control nodes leaves no such majority. |
| An offline command on each survivor's directory | A second implementation of the procedure, with every survivor stopped. |
| **Chosen:** without a root leader, the authority signs the token and the node names | The operator needs that file in the next step anyway, to issue the successors. The command finds it where the manual puts it. |

## Limits

- A request that was admitted before the 5 s had passed runs to its end.
- `TestRevocationReachesGatewayWithMinority` fails on the earlier code.

The 60 s were at first 64: a survey in the last second still confirmed the directory for 4 s. Only readiness ended at 60 s, through a second check. Surveys now stop confirming after 56 s, and that check is gone.

## Which voters count

A restarted control node counts toward a majority only after it has made the same comparison. A new process counts toward an acknowledgement only once it has rejoined, and then its predecessor no longer counts. While a group's voters change, the majority is that of its previous voters.
Once the new ones have taken over, the group confirms nothing until the root group has recorded that. So without the root group, tenant requests do get 503
if a majority of every index group restarts at once, or if over half of the groups complete a change of voters.
