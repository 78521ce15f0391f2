# `first_condition_after_outage_sees_expired_key`

- **Found by:** an independent model tester of the clock fixes.
- **Symptom:** Just after control nodes had started an hour behind, conditions and renewals succeeded on expired keys.
- **Cause:** Only reads waited for a gateway's clock.
- **Fix:** Reads and log entries share one reading. An entry with an unbounded time refuses the writes that depend on it. See [clock-outages.md](../clock-outages.md), which has the cost.
- **Test:** `TestRequestsThatDependOnTheOutageWaitForAGatewayClock`.
