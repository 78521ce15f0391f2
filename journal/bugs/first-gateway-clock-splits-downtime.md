# `first_gateway_clock_splits_downtime`

- **Found by:** An independent model tester of the [rule for outages](../clock-outages.md); a regression of that rule.
- **Symptom:** After downtime, a gateway that was 2 minutes behind started before a right one. Keys got 503 for 2 minutes after their expiry, until a correction or `confirm-time` (G43).
- **Cause:** The part of the downtime that the first gateway showed counted at once. That gateway then contradicted all of the rest, although it showed over half of the whole.
- **Fix:** Once no majority disputes the outage, the gateways judge the pending step together with what has counted in this term.
- **Failed attempt:** Giving every tie on downtime to the voters. Control clocks that start a day ahead then expire keys if one of two gateways is wrong alike, and an existing test failed.
- **Cost:** None. An election between the two gateways' starts forgets the part that has counted.
- **Test:** `TestDowntimeIsAcceptedWhenAGatewayThatIsBehindReportsFirst`.
