# `corrected_gateway_loses_step_tie`

- **Found by:** An independent model tester of [the fix that caused it](bug-known-wrong-gateway-blocks-downtime.md).
- **Symptom:** One of two gateways had been 3 s behind, and restarted with a right clock. The other and the control nodes started a day ahead. A key expired 3,569 s early, for good. Before that fix it got 503.
- **Cause:** A gateway that was known to be wrong is ignored in a tie on a step, however small its error was.
- **Open:** No fix was built. Logging each gateway's error would fix this and [small_steps_discredit_right_gateways](bug-small-steps-discredit-right-gateways.md). Undoing the tie-break would let one wrong gateway block downtime again.
- **Test:** The script, which is expected to fail.
