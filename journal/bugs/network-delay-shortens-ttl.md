# `network_delay_shortens_ttl`

- **Found by:** an independent model tester of expiry.
- **Symptom:** A key with a TTL of 4 s got 404 after 3.3 s, if frames to the leader were delayed by 0.7 s during its put. All clocks were right.
- **Cause:** A clock sample is dated at its receipt, so the median lags by the delay. The TTL counted from that time, and ended by a time without the lag.
- **Fix:** Each sample keeps the round trip of its probe, which bounds its lag. An entry with a TTL carries the median of those upper bounds in `latest_time_ms`, from which 77eb4b2 counts a TTL too.
- **Rejected:** Ignoring small steps back, because a leader that is elected during the delay has no earlier sample.
- **Cost:** A TTL is longer by the delay from the leader to its median voter, at most 1 s.
- **Tests:** `TestLaggingSamplesShortenNoTTL` fails without the fix. `TestMedianLagCoversTheDelayOfSamples` checks the bound.
