# `table_hash_bit_omits_key_list`

- **Found by:** An independent model tester of the operator's tools.
- **Symptom:** After one flipped bit in the table entry of an intact key list, a restore omitted all of its 1,000 keys, and then failed. 77eb4b2 does the same.
- **Cause:** The [repair of a table](pack-size-bit-omits-intact-values.md) corrected only a size, so the list was indexed under a wrong hash.
- **Fix:** If the sizes add up, the first entry that does not match gets its body's hash. As before, that counts only if the table's hash then matches.
- **Cost:** None.
- **Tests:** `TestRestoreOmitsNoValueAfterADamagedSize`, and the script.
