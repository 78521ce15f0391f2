# Guards against operator mistakes

## Problem

The procedures of the manual were reviewed for a wrong node, order or input. These mistakes had no guard:

| mistake | effect | how it was known | guard |
|---|---|---|---|
| `declare-lost` of one node during a rollback | It started a history, as `accept-rollback` does. So did a salvaged group, and a route repair raised the floor. | accepted in 3 of 3 scopes on real processes; the others by reading | Each of them first checks for a rollback. |
| `node remove` of a voter whose peers are up but cannot rejoin | The only current log was removed for good. | real processes | Its groups must have leaders. |
| Declaring only the leader of a halted group lost | 3 of 5 voters continued without the witness. | a scripted schedule | The halt lasts until the witness is lost or needed for a commit. |
| A salvage from outdated copies | It installed wherever the newer log had been set aside. | reading | The installation reads those logs too. |
| `credentials issue` from an outdated authority | The new node ran the replicas of another, which then exited. | real processes | Name and domain must match the map. |
| A wrong `--advertise`; two rotations of the receipt key | The status was healthy. After the rotations, a put got 503. | real processes | Control nodes have storage nodes sign an empty claim. |

Swapped directories of one role were already refused. A control and a storage node with swapped directories start as on empty disks, and change no file of the other role.

## Options

These were rejected by argument, and not built.

- Counting the voters that are up was the previous check of a removal. A voter that cannot rejoin is up, so only a leader proves anything.
- Refusing `declare-lost` during a rollback also without a root leader would leave no way out, because `accept-rollback` needs one. There the preview names the rollback.
- Reporting invalid receipts of puts would give false alarms after each restart of a storage node, and none in an idle cluster.
- A storage node that dials its own address fails behind some NATs, and succeeds on loopback.
- Every control node could check every storage node. One each suffices for its own key, so only the root leader opens a connection to all of them.
