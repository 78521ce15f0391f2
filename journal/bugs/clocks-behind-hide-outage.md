# `clocks_behind_hide_outage`

- **Found by:** an independent model tester of the clock fixes.
- **Symptom:** Control nodes started 85 s behind after an outage of 95 s, and expired keys got 200.
- **Cause:** They showed an outage of 10 s, which counted at once.
- **Fix:** Every expiry up to the later of the voters' and the gateways' clocks is in doubt. See [clock-outages.md](../clock-outages.md), which has the cost.
- **Test:** `TestClocksBehindHideNoOutageAndTheirCorrectionIsAcceptedAfterAnElection`.
