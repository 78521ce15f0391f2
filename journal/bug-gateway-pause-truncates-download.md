# `gateway_pause_truncates_download`

- **Found by:** an independent model tester.
- **Symptom:** After a gateway was paused for 11 s, its downloads of uncached values ended early, although every storage node was up. No byte was wrong.
- **Cause:** Each piece had one deadline of 9 s. The pause used it up, so no fetch followed it.
- **Fix:** A piece whose deadline has passed gets one more.
- **Cost:** If every copy is silent, a download ends after 18 s instead of 9 s. Two long pauses during one piece still end it.
- **Test:** `TestDownloadFetchesAgainAfterAPauseHasUsedUpItsDeadline`.
