# A resumed group issued versions twice

`resumed_group_reissues_versions`. Found by an independent model tester of the [comparison of the logs](newest-disks-halt-group.md), which introduced it.

**Symptom.** The only node of one history restarted on a backup or an empty disk. The group resumed and issued ETag "1" again, and a stale `If-Match` got 200.

**Cause.** A resumption gives up a history as `declare-lost` does, but it appended no loss entry.

**Fix.** A replica that has resumed starts its term as a leader with the loss entry that a salvage uses, until one has committed. That entry accepts no rollback, so one with evidence is still reported.
A replica resumes only after two agreeing comparisons, so that a voter that has just started learns of the halt first.

**Cost.** Each resumption takes 0.5 s longer, starts a generation and pauses collection.

**Remaining.** The need for the entry is volatile. A voter that restarts between its resumption and the commit, or never heard of the halt, omits the entry if it leads next.
The [storage nodes' positions](kb4-rollback-with-gateway-restart.md) then report the rollback, whose acceptance starts a generation: the script also passed on a build without the entry.
So versions repeat only if those witnesses are down too. Saving the need was not built, because a stale record would suspend a healthy group at a later restart.

**Test.** `TestHaltNamesBothHistoriesAndEndsWithTheNewestDisks`. The script now also restarts the gateway, which otherwise witnesses the rollback.
