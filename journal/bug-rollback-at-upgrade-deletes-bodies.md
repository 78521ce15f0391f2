# Restored control disks at the upgrade from 0.1.0

`rollback_at_upgrade_deletes_bodies`. Found by an independent model tester of the data tools.

**Symptom.** The upgraded cluster started on older control disks. 300 acknowledged keys got 404, and each storage node deleted 400 of its 600 bodies within 30 s.

**Cause.** A storage directory of 0.1.0 has no history point, so its node confirms any history.

**Fix.** The entry that starts the history of a cluster with a placement also pauses collection. The reproduction keeps all 600 bodies.

**Cost.** The upgrade from 0.1.0 has another step: check the data, and resume collection.

**The 404s cannot be fixed.** 0.1.0 saved nothing but bodies outside the control disks. Compare two runs of it: in one, puts are acknowledged and the control disks then go back to before them.
In the other, the control nodes stop at that earlier time, and the same puts store their bodies and get 503. Every file of every node is equal, modification times included.
After the second run a get must answer 404, and after the first it must not. Refusing both would stop every upgrade that follows a failed put or an uncollected delete, until the operator confirms
what the pause of collection already asks them to check.

**Test.** `TestEntryThatStartsTheHistoryOfStoredDataPausesCollection`.
