# `gateway_pause_truncates_download`

- **Found by:** an independent model tester.
- **Symptom:** After a gateway was paused for 11 s, its downloads of uncached values ended early, although every storage node was up. No byte was wrong.
- **Cause:** Each piece had one deadline of 9 s. The pause used it up, so no fetch followed it.
- **Fix:** A piece whose deadline has passed gets one more.
- **Cost:** If every copy is silent, a download ends after 18 s instead of 9 s.
- **Test:** `TestDownloadFetchesAgainAfterAPauseHasUsedUpItsDeadline`.

## `two_pauses_truncate_download`

- **Found by:** an independent model tester of the core.
- **Symptom:** Two pauses of 10 s, 20 ms apart, still ended downloads early.
- **Cause:** The second pause used up the only renewal.
- **Fix:** A deadline that is found exceeded by more than 100 ms shows a pause. It is renewed up to 8 times per piece, besides the one renewal that needs no such evidence.
- **Cost:** If every copy is silent and the gateway's timers are always that late, a download ends after 90 s instead of 18 s. Ten long pauses during one piece still end it, and so can two that each end between 0.4 s before and 0.1 s after the deadline.
- **Tests:** `TestDownloadFetchesAgainAfterASecondPause`, `TestRenewalsOfAPieceDeadlineAreBounded`, and the script.
