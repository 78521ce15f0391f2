# `election_delays_clock_correction`

- **Found by:** an independent model tester of the clock fixes.
- **Symptom:** Clocks that had started an hour behind were corrected after an election, and expired keys got 503 for 10 minutes.
- **Cause:** The second leader continued the step as a jump, and so took the first outage for a new step.
- **Fix:** A step that contains an outage is never continued. See [clock-outages.md](../clock-outages.md), which has the cost.
- **Test:** `TestClocksBehindHideNoOutageAndTheirCorrectionIsAcceptedAfterAnElection`.
