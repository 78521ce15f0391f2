# Clocks that start behind serve expired keys

`clocks_behind_serve_expired_key`. Found by an independent model tester of the clock fixes.

- **Symptom:** Control nodes started an hour behind after an outage of 40 s. A key that had expired in the outage got 200 for 10 s more (against G8 and G29).
- **Cause:** The latest possible time was the maximum of the accepted clock, which had missed the outage, and the voters' clocks.
- **Fix:** While the voters are behind the accepted clock and the gateways do not confirm it, the latest possible time includes the gateways' median. That gives 503 and removes no key.
  That alone failed 2 of 3 runs, because a get came before the first sample. So such a leader reads no key with an expiry until it has heard a gateway, for at most 15 s.
- **Cost:** If half of the gateways are ahead at the same time, more keys get 503, and a new TTL reports a late `expires_at`.
- **Test:** `TestClocksBehindAfterAnOutageServeNoExpiredKey`.

That fix missed `clocks_behind_hide_outage` and `first_condition_after_outage_sees_expired_key`. [One rule for outages](../clock-outages.md) replaced it.
