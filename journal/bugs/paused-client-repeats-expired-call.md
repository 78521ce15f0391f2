# `paused_client_repeats_expired_call` (open)

- **Found by:** An independent model tester of the clients.
- **Symptom:** The command line is paused for minutes between its put's commit and the reply, which is lost. It exits with 5, and its immediate repetition with the same idempotency key brings back a key that was deleted meanwhile. 77eb4b2 does the same.
- **Cause:** A result is kept for 279 s or more, which [assumes](repeated-call-applies-twice.md) that the first call ends within 65 s. The client's own retries are safe, because they share one deadline; a new call takes a new one.
- **Why no retention fixes it:** A pause has no limit, and a group's memory has. Once the result is gone, a repetition from a new process is the same request as a first call, which must apply.
- **Not built:** One client object could remember the deadline of a call that took too long, and give it to the repetition. That would not cover the command line, nor a pause after the error.
- **Test:** The script, which is expected to fail.
