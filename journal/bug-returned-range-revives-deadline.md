# `returned_range_revives_deadline`

- **Found by:** reading, during the fix of [a related bug](bug-move-after-election-fails-writes.md).
- **Symptom:** An attempt was delayed before the gateway. Its range moved, the call was repeated with its `Idempotency-Key` and a new deadline, and the key was deleted. The first group then had no leader for 412 s. After the range had returned, the delayed attempt revived the key.
- **Cause:** The returned range had its earlier digest, and the first group's elapsed time had stood still. So the old deadline was valid again, while the result had expired in the second group.
- **Fix:** A deadline also names the epoch of the routes and the wall time of its issue. Once any route has changed, a gateway refuses a deadline that is over a minute beyond its lifetime by the wall clock. A wrong clock blocks no write, because the next deadline has the new epoch.
- **Rejected:** An epoch per route, which changes the root group's state and how routes coalesce. The epoch alone, because any tenant's move would end every deadline.
- **What remains:** The same history applies a write twice if a gateway's clock is also wrong by minutes (`wrong_gateway_clock_revives_deadline`), or if the attempt is delayed for minutes between the gateway and the leader. Attempts that share one deadline were never affected.
- **Cost:** About 20 bytes per deadline.
- **Tests:** The script, which failed once before the fix and passed once after it, and `TestOldDeadlineEndsOnceRoutesHaveChanged`.
