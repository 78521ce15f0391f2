# `known_wrong_gateway_blocks_downtime`

- **Found by:** An independent model tester of the clock fixes.
- **Symptom:** One of two gateways was known to be 50 s behind. After 70 s of downtime, keys got 503 for 71 s after their expiry, until a correction or `confirm-time` (G43).
- **Cause:** That gateway showed less than half of the step, and a tie contradicts a step.
- **Fix:** In a tie on a step, a gateway does not count if it shows the whole step apart from its logged error.
- **Failed attempts:** Ignoring the others whenever another was heard. After small steps, one gateway that shared the control nodes' clock then outvoted two right ones, and a step of a day counted (`minority_gateway_confirms_clock_step`, found by another independent model tester). Ignoring them while they were at most half did the same with five gateways (`corrected_gateways_lose_step_vote`). Ignoring them in every tie did so [with two](corrected-gateway-loses-step-tie.md).
- **Rejected:** Ignoring them always. After [small steps](small-steps-discredit-right-gateways.md), every right gateway counts as wrong, and control clocks that start a day ahead would then expire keys.
- **Cost:** A cluster's only gateway, or one of two that was right before, can still block the downtime (`one_of_two_gateways_blocks_downtime`); see [restarted_gateway_behind_disputes_outage](restarted-gateway-behind-disputes-outage.md).
- **Test:** `TestGatewayClockThatWasWrongBlocksNoDowntime`, `TestMostGatewaysContradictAStepAlthoughTheyCountAsWrong`, `TestCorrectedGatewaysHelpToContradictAStep`.
