# A resolved conflict returned with a survivor

`resolved_conflict_halts_again`. Found by an independent model tester of operations.

**Symptom.** A survivor that was down during `declare-lost` halted the recovered groups permanently.

**Cause.** It restored its saved conflict and sent it to its peers, which had forgotten the declaration once the witness was removed.

**Fix.** A replica ignores a reported conflict whose witness is no voter. A halted replica that finds a conflict itself reports that one instead, so a remaining second history still halts the group.
The survivor resumes through the [comparison of the logs](newest-disks-halt-group.md), which uses the newest membership that any voter reports.

**Cost.** None.

**Tests.** `TestConflictOfARemovedWitnessDoesNotSpread`, `TestLogSurvey`.
