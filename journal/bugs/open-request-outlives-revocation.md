# `open_request_outlives_revocation`

- **Found by:** An independent model tester of request histories.
- **Symptom:** A put, bulk put, bulk delete or bulk get that began before a revocation, and whose body arrived slowly, changed or read later values. The minimum rate allows such a body to take days (T6).
- **Cause:** Only `/v1/batch` checked the token again after the body.
- **Fix:** `checkDeadline`, which precedes every write, and a bulk get repeat the check if bytes have arrived since the last one. For an admin token they also check that the tenant is still active.
- **Failed attempts:** None.
- **Cost** (not benchmarked): One more hash of the token and one lookup for a request whose body needs a second read. A gateway that was cut off during the upload refuses it with 503, like a new request.
- **Test:** `TestRequestWhoseBodyFollowsARevocationIsRefused`.
