# Restored control disks at the upgrade from 0.1.0

`rollback_at_upgrade_deletes_bodies`. Found by an independent model tester of the data tools.

**Symptom.** The upgraded cluster started on older control disks. 300 acknowledged keys got 404, and each storage node deleted 400 of its 600 bodies within 30 s.

**Cause.** A storage directory of 0.1.0 has no history point, so its node confirms any history.

**Fix.** The entry that starts the history of a cluster with a placement also pauses collection. The reproduction keeps all 600 bodies.

**Cost.** The upgrade from 0.1.0 has another step: check the data, and resume collection.

**Still open.** The 404s. 0.1.0 saved no epoch outside the control disks, and a body without a reference is also what an ordinary delete leaves.

**Test.** `TestEntryThatStartsTheHistoryOfStoredDataPausesCollection`.
