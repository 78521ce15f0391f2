# `damaged_counts_file_stops_billing`

- **Found by:** an independent model tester of the fixes to the tools. [An earlier fix](kb54-killed-gateway-loses-request-counts.md) caused it.
- **Symptom:** After one flipped bit in a killed gateway's saved report, none of its later requests was counted, also after restarts.
- **Cause:** The next process adopted any report that it could parse. The leader refused it forever, and a gateway sends no other report meanwhile.
- **Fix:** The saved report has a checksum. A gateway discards a damaged one, and logs a warning.
- **Cost:** That report's counts are not billed, unless it had arrived.
- **Test:** `TestDamagedReportIsDiscarded`.
