# `KB51`: a copy's 404 was not stored

- **Found by:** an audit of the code; it had been documented without a fix.
- **Symptom:** After a copy got 404, a repeat or a delayed attempt with its `Idempotency-Key` could take effect.
- **Cause:** The gateway asked the index for a stored result, but stored none.
- **Fix:** From feature level 2 on, the index stores the 404. Its id includes the request's fingerprint, and every copy looks there first.
- **Rejected:** Storing it under the request id. A `Put` after a failed `PutByHash` with the same options would get 422.
- **Cost:** One more lookup in memory per copy.
- **Tests:** `TestCopyStoresItsAbsentSource`, `TestAbsentSourceIsTheResultOfEveryAttemptOfACopy`.
