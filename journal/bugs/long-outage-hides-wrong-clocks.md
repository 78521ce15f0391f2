# A long outage hides clocks that are ahead

`long_outage_hides_wrong_clocks`. Found by an independent model tester of the clock fixes.

- **Symptom:** Control nodes started 80 s ahead after an outage of 90 s. A key got 404 79 s early, although the gateway's clock was right (against G4 and G8).
- **Cause:** The pending step is the outage plus the error. A gateway contradicted it only if it showed less than half of that sum.
- **Failed attempt:** A gateway also contradicted a step if it lacked over 60 s of it. One of two gateways that was 2 minutes behind then blocked a real downtime of a day without a time limit (`one_gateway_clock_blocks_downtime`), so it was undone.
- **Fix:** The part of the step that most gateways show counts, and only the rest stays in doubt; see [clock-outages.md](../clock-outages.md).
- **Test:** `TestGatewaysLimitTheOutageThatClocksAheadShow`.
