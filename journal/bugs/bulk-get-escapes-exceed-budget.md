# `bulk_get_escapes_exceed_budget`

- **Found by:** An independent model tester of the gateway.
- **Symptom:** 32 bulk gets of control characters took a gateway to 3 GiB.
- **Cause:** Escapes were allocated before they were reserved. A list page did not reserve them at all.
- **Fix:** The size is counted, reserved and allocated once. Without free memory, the request starts again and waits for all of it. A list grows its reservation with its page.
- **Failed attempts:** None.
- **Cost** (not benchmarked): One more pass over the values. A reservation is capped at half of the budget, which the largest response exceeds below about 350 MiB.
- **Test:** `bulk_get_memory_test.go`, `TestListReservesAPageThatEscapesHaveEnlarged`. The script peaked at 1,014 MiB.
