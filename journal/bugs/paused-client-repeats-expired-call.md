# `paused_client_repeats_expired_call`

- **Found by:** An independent model tester of the clients.
- **Symptom:** The command line is paused for minutes between its put's commit and the reply, which is lost. It exits with 5, and its immediate repetition with the same idempotency key brings back a key that was deleted meanwhile.
- **Cause:** A result is kept for 279 s or more, which [assumes](repeated-call-applies-twice.md) that the first call ends within 65 s. The client's own retries are safe, because they share one deadline; a new call took a new one.
- **Wrong conclusion:** The bug was listed as unfixable, because no retention outlasts every pause. That proves only that the repetition must differ from a first call.
- **Fix:** An unknown outcome has a retry token: the idempotency key and the first deadline. A repetition sends that deadline, so it gets the stored result, applies for the first time, or is refused.
  With `;repeated`, a gateway extends the deadline from 89 s to 219 s if the key's results are kept that long. Older gateways ignore the suffix, which only refuses sooner.
  A client object also remembers its tokens for 2 minutes, so programs that repeat by idempotency key need no change.
- **Limit:** A new process that sends only the idempotency key sends the bytes of a first call, so that form is promised only within 60 s of the first start. The script now passes the printed token.
  Keeping the command line's tokens in its cache directory would cover one machine, and was not built.
- **Test:** The script, `TestRepeatedCallKeepsTheFirstDeadline`, `TestIndexGetsTheClientsDeadline`, `TestUnknownOutcomePrintsATokenThatRepeatsTheWrite`, and the TypeScript client's `transport.test.ts`.
