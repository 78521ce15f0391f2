# `small_steps_discredit_right_gateways`

- **Found by:** An independent model tester of the [rule for outages](clock-outages.md).
- **Symptom:** The control clocks stepped 1 s forward at each of three restarts, and 55 s at a fourth. A key was removed 49 s early, although every gateway was right.
- **Cause:** The group follows steps that it cannot tell from jitter. Once they add up to 2 s, it records the gateways as wrong, and ignores them after an election.
- **Open:** X4 admits it, and no fix was built. If such gateways kept their vote, one whose clock is 3 s off would dispute every election. A fix needs each gateway's known error in the log, to subtract it from its samples.
- **Test:** The script, which is expected to fail.
