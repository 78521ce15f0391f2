# `damaged_counts_file_inflates_bill`

- **Found by:** an independent model tester of the fixes to the tools. [An earlier fix](kb54-killed-gateway-loses-request-counts.md) caused it.
- **Symptom:** One flipped bit in a stopped gateway's file added 2³² reads to a tenant's totals.
- **Cause:** The next process adopted the slots without a check.
- **Fix:** Each slot has a checksum of its tenant and counts. A gateway discards a damaged slot, and logs a warning.
- **Cost** (not benchmarked): A request hashes 48 bytes. A kill between the stores of a slot's checksum and its counts loses that tenant's unreported counts.
- **Test:** `TestDamagedSlotIsDiscarded`.
