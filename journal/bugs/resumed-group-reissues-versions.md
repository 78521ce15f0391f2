# A resumed group issued versions twice

`resumed_group_reissues_versions`. Found by an independent model tester of the [comparison of the logs](newest-disks-halt-group.md), which introduced it.

**Symptom.** The only node of one history restarted on a backup or an empty disk. The group resumed and issued ETag "1" again, and a stale `If-Match` got 200.

**Cause.** A resumption gives up a history as `declare-lost` does, but it appended no loss entry.

**Fix.** A replica that has resumed starts its term as a leader with the loss entry that a salvage uses, until one has committed. That entry accepts no rollback, so one with evidence is still reported.
A replica resumes only after two agreeing comparisons, so that a voter that has just started learns of the halt first.

**Cost.** Each resumption takes 0.5 s longer, starts a generation and pauses collection.

**A restart before the entry.** The need for the entry was first volatile, so a voter that restarted between its resumption and the commit omitted the entry if it led next.
The [storage nodes' positions](kb4-rollback-with-gateway-restart.md) then reported the rollback, and versions repeated only if those witnesses were down too.
A file beside `conflicts.json` was rejected: it can outlast the entry, and a stale record would suspend a healthy group at a later restart.
From feature level 3 on, the term of the resumption is a record of the store, flushed before the halt ends. The batch that applies the loss entry deletes it, so it is never stale
(`TestResumedGroupAppendsOneLossEntryAcrossRestarts`).

**Remaining.** A voter that answers both comparisons without having heard of the halt, and leads next. Halted peers repeat the conflict every tick, so all of those messages must be lost, and the witnesses must be down.

**Test.** `TestHaltNamesBothHistoriesAndEndsWithTheNewestDisks`. The script now also restarts the gateway, which otherwise witnesses the rollback.
