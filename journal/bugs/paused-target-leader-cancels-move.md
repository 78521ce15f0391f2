# A paused target leader canceled a move

`paused_target_leader_cancels_move` was found by an independent model tester of the [fix for slow links](move-times-out-on-slow-link.md), which had caused it.

- **Symptom.** The copy was discarded for a time difference of 8.6 s, although all clocks agreed.
- **Cause.** The driver waited 8.5 s for the paused leader, and sent the same chunk to its successor, which refuses one that is over 5 s old.
- **Fix.** A chunk that is refused more than 2.5 s after the start of its export is exported again, up to 3 times in a row.
- **Rejected.** Renewing the chunk's time, which must be the source's.
- **Cost.** A move between groups whose times do differ can take 3 more chunks to fail.
- **Test.** `TestDelayedChunkIsExportedAgainALimitedNumberOfTimes`.
