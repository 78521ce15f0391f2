# `delayed_gateway_samples_dispute_outage`

- **Found by:** An independent model tester of the [rule for outages](../clock-outages.md); a regression of that rule.
- **Symptom:** All clocks were right. Followers were paused while the leader and two of three gateways ended. For 15 s after the election, expired keys got 503 and the status named wrong clocks.
- **Cause:** Samples that had waited in a paused node's socket were dated at their receipt, so their gateways seemed to be behind.
- **Fix:** A sample says since when its clock has run without a step. A delay can only lower the estimate of such a clock, so the receiver keeps the later one, less 0.1% for drift.
- **Cost:** One field per sample. A node keeps the last sample of each gateway that it has heard. A gateway's first sample can still be late.
- **Test:** `TestDelayedGatewaySampleContradictsNoOutage`.
