# `returned_range_revives_deadline`, `wrong_gateway_clock_revives_deadline`, `delayed_commit_revives_deadline`

- **Found by:** reading, during the fix of [a related bug](move-after-election-fails-writes.md). A model reviewer suggested the second fix.
- **Symptom:** An attempt was delayed before the gateway. Its range moved, the call was repeated with its `Idempotency-Key` and a new deadline, and the key was deleted. The first group then had no leader for 412 s. After the range had returned, the delayed attempt revived the key.
- **Cause:** The returned range had its earlier digest, and the first group's elapsed time had stood still. So the old deadline was valid again, while the result had expired in the second group.
- **First fix:** A deadline also names the epoch of the routes and the wall time of its issue. Once any route has changed, a gateway refuses a deadline that is over a minute beyond its lifetime by the wall clock. A wrong clock blocks no write, because the next deadline has the new epoch.
  The write still applied twice if a gateway's clock was wrong by minutes, or if the attempt was delayed between the gateway and the leader. This check was [removed](../release-compatibility.md#running-beside-releases-before-33871786) with the support for feature level 1.
- **Second fix, without a clock:** From feature level 2 on, a write carries the routes epoch of its deadline, which is the client's or the gateway's. The handover carries the routes epoch of the release, and the target stores it with the span in its ownership record. A write with a lower epoch gets its stored result, or `STALE_ROUTES` (`state/imports.go`).
  - The group checks the deadline first, so this status proves that no attempt with that deadline was executed, and none will be. The gateway therefore repeats the write with its current routes, even after an unanswered attempt. With `X-Write-Deadline` it answers 409 `deadline_expired`.
  - An equal epoch passes, because a gateway that follows a handover without the root group keeps its epoch.
  - A group keeps 32 imports. An older one becomes a floor for all of its keys.
  - A route repair sets that floor to the current routes in every group. That covers a span that the repair returns, and records that a salvage or a rollback has lost.
- **Rejected:** An epoch per route, which changes the root group's state and how routes coalesce. One epoch per cluster or per group, because any tenant's move would end every deadline.
- **What remains:** The bug, if the range returned, or the gateway sent the attempt, before the cluster had feature level 2.
- **Cost:** About 20 bytes per deadline, 3 to 7 per logged write, and up to 32 comparisons per write (not benchmarked). A client whose range left and returned within the life of its deadline gets one 409, and an unknown outcome if an earlier attempt had no answer and left no result.
  A gateway whose routes precede the departure cannot write to the returned span until it has a newer map.
- **Tests:** The three scripts, `TestDeadlineFromBeforeAnImportGetsOnlyAStoredResult`, `TestDroppedImportRecordStillEndsOlderDeadlines`, `TestMovesAndRepairsEndTheDeadlinesOfEarlierRoutes`, `TestClientDeadlineKeepsTheRoutesEpochOfItsIssue` and `TestUnansweredWriteTakesNewRoutesAfterItsRangeReturns`.
