# `group_outage_exhausts_gateway_memory`

- **Found by:** an independent model tester of recorded histories.
- **Symptom:** While one index group had no majority, 19 of 20 large puts to a healthy group got 503 `overloaded`.
- **Cause:** Each list reserved 2.2 MB before it contacted its group, and held that through 9 s of retries.
- **Fix:** A list reserves its page once the group has confirmed its term, and releases an empty page before it waits. Waiting puts had the same effect (`waiting_puts_exhaust_gateway_memory`): once a group has sent no clock sample for 10 s and half of the budget is in use, they give up after 1 s.
- **Cost:** Those puts get 503 without waiting for 9 s.
- **Tests:** `TestListHoldsNoMemoryWhileItsGroupFails`, `TestPutToASilentGroupReleasesScarceMemory`.
