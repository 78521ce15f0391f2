# `one_gateway_clock_prolongs_ttl`

- **Found by:** An independent model tester of the [rule for outages](../clock-outages.md); a regression of that rule.
- **Symptom:** After a restart, the first gateway was an hour ahead. A new TTL got an `expires_at` that was an hour late, and the key outlived its TTL by the next outage (G8, G29, G30).
- **Cause:** One gateway that had just started outvoted three right voters, and a TTL counts from the latest time that may be true.
- **Fix:** A gateway may claim a longer outage than the voters only if it has run, without a step, since before it. It has then measured the outage with its monotonic clock.
- **Failed attempt:** The first version compared the gateway's start with the advancing accepted clock, so it gained its vote once the downtime had counted (`gateway_ahead_disputes_counted_downtime`, found by another independent model tester). It now uses the clock at the start of the term.
- **Cost:** If the gateways restart too, control clocks that start behind hide the outage, which X4 admits. The promises admit no wrong answer from a gateway's clock.
- **Test:** `TestOnlyAGatewayThatRanThroughTheOutageMayLengthenIt`, `TestNewGatewayThatIsAheadContradictsNoAcceptedDowntime`.
