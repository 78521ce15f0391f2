# `pipelining_expires_requests`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** A pipelining client got `request_expired` every 9 s.
- **Cause:** Each read that filled its buffer passed its age to the next.
- **Fix:** The age passes only to the bytes that were in the socket. After 3 s without a read, all input stays old until the socket is empty, because the sender may have been held back. A listener's first connections are dated from its opening.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A system call per full read. A shorter wait in the sender is not counted.
- **Test:** `TestSocketThatIsNeverEmptyDoesNotAgeNewInput`, `TestInputBehindALongStallIsOldUntilTheSocketIsEmpty`.
