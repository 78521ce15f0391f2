# `known_wrong_gateway_confirms_clock_step`

- **Found by:** An independent model tester of the [rule for outages](../clock-outages.md).
- **Symptom:** The control nodes restarted 55 s ahead, and first heard the one gateway of three whose clock was known to be wrong. Keys were removed up to 47 s early, in 8 of 26 restarts.
- **Cause:** Any sample ended the wait for a gateway, and a known wrong clock that agreed with the voters could tie the vote.
- **Fix:** For its first 6 s, a node that has heard only such clocks waits while the map has another gateway that is up. Known wrong clocks do not count against a dissent.
- **Failed attempt:** Waiting regardless of the map refused keys in a cluster whose only gateway is wrong, which `TestExpiryFollowsTrueTime` caught.
- **Cost:** In that case, requests for keys with an expiry wait up to 6 s.
- **Test:** `TestGatewayClockThatWasWrongConfirmsNoStepBeforeTheOthersReport`.
