# `admin_change_applies_twice`

- **Found by:** an independent model tester of operations.
- **Symptom:** With the root leader's reply lost for 3 s and 100 other changes, one `placement-groups double` or `group add` took effect twice.
- **Cause:** The root group kept the last 64 request ids, whatever their age.
- **Fix:** From feature level 2 on, every command of an admin request has an id and a deadline, 30 s after the state in which the attempt was received. Its result is a record of its own, kept for 60 s. All attempts are received within 9 s, so apply finds the result or refuses the attempt. The result names the tenant or new group, so a repetition answers for the same one.
- **Rejected:** A longer list in the header, which every entry copies and writes. Retention by age alone, because a paused leader can propose at any later time.
- **Cost:** One more record is written and deleted per change, of a new kind, 11.
- **Tests:** `TestNoAttemptAppliesOnceItsResultMayBeForgotten`, `TestRetryAfterManyChangesKeepsItsTenant`.
