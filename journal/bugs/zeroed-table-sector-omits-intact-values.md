# `zeroed_table_sector_omits_intact_values`

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** With one zeroed sector in a pack's table, a restore brought back 14 of 3,000 intact values, and then failed. 77eb4b2 does the same.
- **Cause:** The offset of a body is the sum of the earlier sizes, and [the correction](pack-size-bit-omits-intact-values.md) covered one size.
- **Fix:** If that correction fails, offsets are also counted from the pack's end, and the bodies' hashes show how far each count holds. Only the entries between the two are omitted.
- **Limit:** With two damaged regions in one table, the values between them are omitted and reported too.
- **Cost:** The bodies of a pack with a damaged table are hashed up to three times.
- **Tests:** `TestRestoreOmitsOnlyTheValuesOfDamagedEntries`, and the script.
