# A long outage hides clocks that are ahead

`long_outage_hides_wrong_clocks`. Found by an independent model tester of the clock fixes.

- **Symptom:** Control nodes started 80 s ahead after an outage of 90 s. A key got 404 79 s early, although the gateway's clock was right (against G4 and G8).
- **Cause:** The pending step is the outage plus the error. A gateway contradicted it only if it showed less than half of that sum.
- **Fix:** A gateway also contradicts a step if it lacks over 60 s of it, the amount that a change of leader accepts at once.
- **Cost:** If half of the gateways are over 60 s behind after real downtime, keys that expired in it get 503 until those clocks are corrected or the time is confirmed. The inputs equal those of this bug.
  So `TestDowntimeCountsUnlessHalfOfTheGatewaysContradictIt` now has a gateway that is 55 s behind, instead of an hour.
- **Test:** `TestLongOutageDoesNotHideClocksThatAreAhead`.
