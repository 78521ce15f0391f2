# `small_steps_discredit_right_gateways`

- **Found by:** An independent model tester of the [rule for outages](../clock-outages.md).
- **Symptom:** The control clocks stepped 1 s forward at each of three restarts, and 55 s at a fourth. A key was removed 49 s early, although every gateway was right.
- **Cause:** The group follows steps that it cannot tell from jitter. Once they add up to 2 s, it recorded the gateways as wrong, and ignored them after an election.
- **Fix:** The leader logs each wrong gateway's error. After an election, that gateway's sample has two readings: the clock has kept its error, or was corrected. It dissents if neither agrees with the voters, and then claims the earlier one.
- **Rejected:** Letting such gateways vote with their plain samples: one whose clock is 3 s off would dispute every election. Always subtracting the error: a clock that was behind and is corrected would expire keys early by that error.
- **Cost:** One field in the accepted clock, and a log entry whenever an error changes by over 1 s. A wrong gateway whose error changes by over 2 s during an outage can now dispute it, [as a right one can](restarted-gateway-behind-disputes-outage.md), until a correction or `confirm-time`. The group still follows the small steps themselves.
- **Test:** `TestGatewaysWithALoggedErrorContradictAnOutage`, `TestLoggedErrorLetsNoRestartedGatewayLengthenAnOutage`, the script, and the `small_steps` runs of `TestExpiryFollowsTrueTime`, of which the earlier code failed 164 of 400.
