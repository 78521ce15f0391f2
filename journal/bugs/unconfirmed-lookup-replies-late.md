# A list replied after 10.03 to 10.13 s

- **Found by:** An independent model tester of the [list's deadline](list-exceeds-reply-time.md).
- **Symptom:** Lists replied just after the promised 10 s.
- **Cause:** From reading; the replies were not reproduced. A lookup that starts just before the deadline of 9 s gets 0.5 s, and if no quorum confirms its term, another 0.5 s for a barrier. Gets and copies take the same path.
- **Fix:** No barrier starts for a lookup whose deadline has passed. The other lookups of its batch go on.
- **Failed attempts:** None.
- **Cost** (not benchmarked): Such a request gets 503.
- **Test:** `TestUnconfirmedLookupStartsNoBarrierAfterItsDeadline`.
