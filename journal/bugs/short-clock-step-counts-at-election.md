# `short_clock_step_counts_at_election`

- **Found by:** an independent model tester of the clock fixes.
- **Symptom:** Control nodes restarted 40 s ahead, and keys expired 40 s early, although the gateway was right.
- **Cause:** A new leader took up to 60 s for its outage without asking a gateway.
- **Fix:** It follows the earlier of the voters' and the gateways' clocks. See [clock-outages.md](../clock-outages.md), which has the cost.
- **Test:** `TestGatewaysLimitTheOutageThatClocksAheadShow`.
