# `paused_upload_expires`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** Up to 178 of 4,000 uploads that paused for 9.5 s got `request_expired`.
- **Cause:** An event for input that was already read dated the next input.
- **Fix:** An event on an owned connection counts only if the socket has unread input.
- **Failed attempts:** None.
- **Cost** (not benchmarked): A system call for such an event.
- **Test:** `TestLateEventDoesNotTurnTheClientsPauseIntoAWait`.
