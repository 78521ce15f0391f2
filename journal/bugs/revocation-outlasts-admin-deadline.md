# `revocation_outlasts_admin_deadline`

- **Found by:** a review of the waits in a revocation, which add up to 10 s.
- **Symptom:** Just after a root election, with an index group down, a committed revocation got 504 `outcome_unknown` after 9 s, instead of `revocation_unconfirmed`.
- **Cause:** The election and the waits for the history (2 s), the index groups (6 s) and the witnesses (2 s) ignored the gateway's deadline.
- **Fix:** The wait for the index groups comes last, and takes at most 90% of the remaining time.
- **Limit:** An attempt that arrives with under 4 s left, while storage nodes are silent, can still get `outcome_unknown`, which is true. The earlier waits protect against rollbacks, so they are not shortened.
- **Test:** `TestUnconfirmedRevocationIsAnsweredBeforeTheDeadline`, and the script.
