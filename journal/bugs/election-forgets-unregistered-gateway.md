# An election forgot an unregistered gateway's puts

`election_forgets_unregistered_gateway` was found by an independent model tester.

- **Symptom.** Values kept 2 copies under a healthy status.
- **Cause.** Storage nodes reported such a gateway once, and the root leader kept it only in memory for up to a minute.
- **Fix.** Meanwhile the leader answers that damage is uncommitted, so storage nodes keep the report and repeat it to a new leader, which records the gaps at once.
- **Failed attempt.** Repeating it as a fresh report restarted the minute, and `status --wait 60s` failed.
- **Rejected.** Always committing the gaps at once, which would reconcile every placement group whenever a gateway serves a put just before it registers.
- **Cost.** The report is lost only if every node that stored the gateway's puts restarts too, before the new leader has it.
- **Test.** `TestReporterKeepsAnUnregisteredWriterUntilItsGapsAreCommitted`, `TestWriterThatAnEarlierLeaderLeftUnresolvedCausesAPass`, `TestUnregisteredWriterIsRepeatedToEachNewLeaderUntilItIsResolved`.
