# `starting_gateway_applies_sdk_retry`

- **Found by:** an independent model tester of recorded histories, three times in one history with random faults.
- **Symptom:** A gateway started while one control node was paused. An SDK's retry got 200 there, and undid a later acknowledged write. A copy's 404 was likewise not stored.
- **Cause:** The tenant directory can arrive before the first map. The write was then built for feature level 0, without [its guard](sdk-retry-applies-twice.md), and committed once the map arrived.
- **Fix:** Every write waits for the first map before it is built, or gets 503 at its deadline.
- **Cost:** None; such a write waited for the map anyway.
- **Test:** `TestRetryThatPrecedesTheFirstMapIsMarked`.
