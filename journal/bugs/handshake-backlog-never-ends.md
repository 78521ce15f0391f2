# `handshake_backlog_never_ends`

- **Found by:** An independent model tester of the [limit on handshakes](pipelining-blocks-event-loop.md).
- **Symptom:** When 3,000 HTTPS clients connected at once, a gateway with one core signed 3,753 handshakes in 45 s, and 38 led to a response.
- **Cause:** Handshakes waited for a slot in arrival order, and again for the client's second message. Each was signed just before its deadline, and expired in the second wait.
- **Fix:** A handshake that the gateway has answered goes first, and then the newest. The wait before the answer does not count against the client's 10 s. In the script, 3,000 signatures now serve 3,000 clients.
- **Failed attempts:** None.
- **Cost** (not benchmarked): Under a lasting overload, the oldest connections time out unanswered.
- **Test:** `TestAnsweredAndThenNewestHandshakesGetASlotFirst`.
