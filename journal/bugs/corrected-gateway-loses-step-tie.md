# `corrected_gateway_loses_step_tie`

- **Found by:** An independent model tester of [the fix that caused it](known-wrong-gateway-blocks-downtime.md).
- **Symptom:** One of two gateways had been 3 s behind, and restarted with a right clock. The other and the control nodes started a day ahead. A key expired 3,569 s early, for good. Before that fix it got 503.
- **Cause:** A gateway that was known to be wrong was ignored in a tie on a step, however small its error was.
- **Fix:** It is ignored only if its sample, less its [logged error](small-steps-discredit-right-gateways.md), is within 2 s of the whole step.
- **Rejected:** Undoing the tie-break would let one wrong gateway block downtime again.
- **What remains:** If that gateway is corrected by exactly the amount by which the other clocks go wrong in the same outage, the leader's inputs equal those of downtime (`all_clocks_wrong_count_as_downtime`).
- **Test:** `TestCorrectedGatewayContradictsAStepInATie`, the script, and the `corrected_gateways` runs of `TestExpiryFollowsTrueTime`, of which the earlier code failed 51 of 400.
