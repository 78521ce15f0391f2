# `copy_replaces_stopped_control_nodes`, `copy_joins_during_rollback`

Both were the remainders of [KB7](kb7-copy-replaces-stopped-nodes.md), found by reading. Without its fix, each script ends with 503 for 30 of 30 acknowledged puts.

## Control nodes

A copy's control nodes replaced the stopped originals of two domains, and elected a leader with the third, which lacked the last writes.
A copy has the files of a moved cluster, so only an operator can tell them apart. The question was where to ask without a root quorum, and without asking for ordinary moves.

| option | result |
|---|---|
| The storage nodes' rule, with the moves and permissions in the map | Without a quorum nothing is recorded or permitted. A node with an old map would refuse its moved peers for good. |
| Every new address needs a flag | It stops the replacement of one machine, which is common and safe. |
| Ask only if the moved nodes meet one that has not moved | A whole copy needs no flag. But it forms its own cluster while the originals are down, and one of those can join it later. |
| **A moved node compares its peers' addresses with those in its own directory** | Chosen. It needs no clock, map or quorum. |

A running node saves each peer's move, so nodes that move in turn see only their own. The directories of a copy all precede its start, so each sees every other one that has started, and exits unless it has `--allow-move-to`.
The first to be accepted by the root leader stays, which is one domain's rollback.

- The check also runs on each later vector. Two nodes of a copy can first meet different voters, but their rejoin quorums intersect, and a vector precedes the next Raft message.
- The addresses from before the move stay in the file until the root leader accepts a heartbeat. Otherwise a restart would lift the refusal.
- The flag names the new address, so a unit file that keeps it permits nothing in a later copy.
- The first version took the domains from the map. A node without a root replica has no map at its first handshake, so it would have refused the restore of one domain's two nodes. An incarnation now names its domain.

**Cost.** The flag is needed to move several domains at once, to restore a backup from before another node's move at a new address, and to start a copy at new addresses. An empty directory needs none.

## Storage nodes during a rollback

A contradicted history admitted every new address, because a restored map lacks the moves since its backup.

| option | result |
|---|---|
| Keep the limit while the history is contradicted | Running nodes that moved since the backup exit, although the newest disks may still return. That was a bug before. |
| Admit a node whose history point is newer than the map | A copy can be newer than the backup too. |
| **Admit and record the moves, and refuse `accept-rollback` until `allow-move` approves them** | Chosen. No put is acknowledged before the acceptance. The refusal lists the addresses. |

The state machine decides, so a registration cannot overtake the check. These records do not expire while the history is contradicted. An approval permits no further move.
A `declare-lost` without a root leader cannot be refused, and used to accept the rollback too. With unapproved moves it now leaves the mismatch to `accept-rollback`.

**Tests:** the scripts, `TestCopyReplacesStoppedControlNodesOfOneDomainOnly`, `TestControlNodesMoveInTurnWithoutPermission`, `TestMovesThatMeetThroughAPeerAreRefused`, `TestMovesAreUnlimitedOnlyUntilARollbackIsAccepted`.
The simulation starts no copy, and its nodes have the permission.
