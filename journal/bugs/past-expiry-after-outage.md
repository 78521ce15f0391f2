# `past_expiry_after_outage`

- **Found by:** an independent model tester of recorded histories.
- **Symptom:** For 30 s after an outage of over 60 s, a put, renewal or bulk put with a past `expires_at` got 200 and destroyed the live value. Values were also served up to 775 ms after their expiry.
- **Cause:** Group time is behind until the downtime counts, and a write's own expiry was compared only with it. Reads tolerated 1 s beyond the latest possible time, which after downtime is the true time.
- **Fix:** From feature level 2 on, a write whose expiry is within a pending step forward waits, and then gets 503. A bulk put checks for downtime before its first write. The tolerance is 0 while the time is disputed.
- **Rejected:** Answering 400, because an import would skip live records if the clocks were wrong. Refusing in every dispute, because one wrong clock of two would block writes.
- **Cost:** Such writes get 503 for up to 30 s after downtime. While most clocks are ahead, so do those that replace a live value.
- **Tests:** `TestExpiryWithinDowntimeIsNeverAccepted`, `TestExpiryWithinAJumpReplacesNoLiveValue`, `TestValueIsNotServedAfterItsExpiryWhileDowntimeIsPending`, `TestBulkPutWithAnExpiryWithinDowntimeChangesNothing`.
