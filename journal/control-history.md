# A control layer that goes back in time

## Problem

Storage nodes deleted on the word of whichever control layer had the cluster's credentials. With 200 keys, three operator mistakes each destroyed
every copy: a second `control init` on empty directories, control disks restored from before a drain, and `declare-lost` with a survivor that had
missed a drain. In the last two the restored map did not assign the bodies to the nodes that held them, so those nodes dropped them.

## Options

None of the rejected ones was built; each failed on paper.

| option | result |
|---|---|
| Storage nodes persist the highest epoch | A restored root group issues two epochs per 10 s, and overtakes it. |
| A chained hash of the log | Proving that one hash descends from another needs every hash between them. |
| One random branch id per term of the root group, with its first epoch | Chosen. A rollback needs a restart, and so starts a term. The history grows with elections, not with time. |
| The same for each index group, returned with reference lists | A node lists once an hour, so a rollback of less than that could pass, and the group would answer 404 until the next list. |
| Each fence requires the previous one | Chosen. A group that lacks the published floor can never reach a later one, so here a number does suffice. The root group's point then stands for all groups, and a leader checks itself against the map on each request. |

## Decisions

- **The mismatch is replicated, and decided at apply.** A node can receive a committed map from a follower before the leader applies it, so the
  leader's own comparison would raise false alarms. The right disks lack the record, so their return ends it with no command.
- **A contradicted or unconfirmed map is no evidence.** Otherwise a gateway that restarted during the mistake would contradict the right disks.
- **A restarted control node serves its index only after confirmation.** Reporting alone leaves a second or more of 404s and acknowledgements
  before the first heartbeat. Requiring the root group for that would have made a restart depend on its majority, so a verified peer also counts.
  The first version also refused range moves and purges until then, which blocked them for good in a cluster without storage nodes. Before the first placement only tenants are refused.
- **Holders report themselves.** Making every node a previous member of every placement group would take 600 × 16,384 entries. Instead a node whose point
  precedes the history names the groups of which it has unassigned copies, and deletes nothing until the map lists it. That also covers a node that was down meanwhile.
- **`HISTORY` is overwritten in place.** A rename needs free space, and deletion is what frees it.

## Wrong guesses

- **That a restored group could serve once the rollback is accepted.** If it had lost a range move, it answered 404 for the keys of the intact target
  until the route repair, which one stopped control node delays. It now waits for that repair. Suspending all groups after every loss would be simpler,
  but would stop intact ones too.
- **That a point older than the first branch is always from a discarded history.** After an upgrade, a restore of the earlier control disks and 10 starts of
  0.1.0, the second upgrade's first branch was newer than all points. All 200 later keys got 404, and collection began to delete their bodies. The first branch
  now records that no history preceded it.
- **That two root replicas suffice to confirm a purge.** Both may be restored, so a purge also needs a confirmed history.
- **That every loss may restart every history, after a check for known rollbacks.** A witness can report later. A loss now restarts only the histories that the
  operator's decision covers. So `accept-rollback` first waits for the witnesses, and a leader starts its branch before it serves; without the latter, one run needed a second acceptance.

## Limits

- A rollback of an index group that loses no fence, so at most about 11 s of writes, is not detected. Nor is one of the root group that loses no epoch.
  Each start of a control node requests a fence, so for a backup of stopped nodes the window is about 1 s.
- A point from more than 1,024 elections ago is not checked. Its node reports its copies as after a new history.
- If every node with newer evidence is down, the others confirm the restored history. The first one that returns stops the cluster.
- Control nodes that resume from snapshots of their memory keep their branch. That is detected only if a heartbeat arrives before the epoch has caught up.

## The mechanism

[docs/design/rollbacks.md](../docs/design/rollbacks.md) has this.
