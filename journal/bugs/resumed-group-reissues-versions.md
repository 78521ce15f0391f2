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

**A leader that never heard of the halt.** A voter could answer both comparisons without halting, or lose its halt with a restart or a new disk, and then lead without the entry.
The rule is now on the voters that know: a replica that has resumed supports no leader without a loss entry.

- Its votes carry the term of the resumption, in a field that the library and 33871786 ignore. The candidate adopts it, unless its log has data of a later term: then the voter only lags.
- A resumption is a rejoin, which deposes a leader that has stayed in its term. Raising the term by one was rejected, because a term may exceed the first of its block only after a quorum has reached that block.
  Ignoring the old leader was rejected, because a single follower would then be ignored in turn.
- The term of the resumption is at least the last term of every compared log. Otherwise an entry from before the halt passes for the loss entry with a lagging voter.

Two other rules were rejected by reasoning. If a comparison counted only halted voters, a voter that restarts with the saved conflict of a removed witness would wait for ever.
If each voter that answers saved the need, a late comparison would leave a stale record.
Each resumption now costs an election, and a voter that resumes over 0.5 s after the others can cause a second loss entry.

**Remaining.** A majority of which no voter ever hears of the halt does not stop, and can elect a leader without the others. To it, the conflict is undetected, and the storage nodes' positions report the rollback.

**Tests.** `TestLeaderThatMissedTheHaltAppendsTheLossEntry`, `TestResumptionOfALaggingVoterCoversTheTermsOfAllLogs`, `TestVoterThatMissedTheLossEntryCausesNoSecondOne` and
`TestHaltNamesBothHistoriesAndEndsWithTheNewestDisks`. The script now also restarts the gateway, which otherwise witnesses the rollback.
