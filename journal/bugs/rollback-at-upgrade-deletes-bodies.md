# Restored control disks at the upgrade from 0.1.0

`rollback_at_upgrade_deletes_bodies`. Found by an independent model tester of the data tools.

**Symptom.** The upgraded cluster started on older control disks. 300 acknowledged keys got 404, and each storage node deleted 400 of its 600 bodies within 30 s.

**Cause.** A storage directory of 0.1.0 has no history point, so its node confirms any history.

**Fix.** The entry that starts the history of a cluster with a placement also pauses collection. The reproduction keeps all 600 bodies.

**Cost.** The upgrade from 0.1.0 has another step: check the data, and resume collection.

**The wrong answers cannot be fixed.** 0.1.0 saved nothing but bodies outside the control disks. Compare two runs of it: in one, deletes are acknowledged and the control disks then go back to before them.
In the other, nothing happens after that earlier time. Every node has the same files. After the second run a get must return the value, and after the first it must not.
The second run is an ordinary upgrade, so a complete fix would refuse all of them, until the operator confirms what the pause of collection already asks them to check.

**Attempt.** Lost puts do leave bodies, so a script tried the rule that a storage node's newest file must not be much newer than the control nodes'. It ran once per case on 0.1.0:

| case | storage files newer by |
|---|--:|
| all nodes killed together | 0 s |
| rollback past puts, 10 s after the copy | 13 s |
| rollback past deletes, 10 s after the copy | 0 s |
| no rollback; the control nodes stopped first, and one put got 503 | 5 s |

The rule misses deletes. It takes a failed put for a rollback, by as long as the operator takes between two stops, and it depends on clocks and on copies that keep modification times. It was not added to the product.

**Test.** `TestEntryThatStartsTheHistoryOfStoredDataPausesCollection`.
