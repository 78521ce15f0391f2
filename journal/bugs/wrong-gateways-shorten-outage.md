# `wrong_gateways_shorten_outage`

- **Found by:** An independent model tester of [the fix that caused it](small-steps-discredit-right-gateways.md).
- **Symptom:** Two of three gateways were constantly 30 s behind, and the control nodes started 45 s behind after an outage. A key was served 13 s after its expiry, and a new one expired 30 s early.
- **Cause:** The length of a contradicted outage is the median of the dissenting gateways, and the two wrong ones outvoted the right one there.
- **Fix:** If a gateway that was right dissents, only such gateways count in that median.
- **Cost:** None.
- **Tests:** `TestWrongGatewaysShortenNoOutageThatARightOneShows`, and the script.
