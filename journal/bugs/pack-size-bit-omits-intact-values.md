# `pack_size_bit_omits_intact_values`

- **Found by:** an independent model tester of the tools.
- **Symptom:** After one flipped bit in a size of a pack's table, a restore omitted all 2,000 values of the pack.
- **Cause:** The offset of a body is the sum of the earlier sizes.
- **Fix:** If the table's hash is wrong, the first body that does not match gets the size that the pack's length leaves for it. The correction counts only if the table's hash then matches. A verification still reports that value, so that the next backup copies the pack's values again.
- **Wider damage:** See [a zeroed sector](zeroed-table-sector-omits-intact-values.md).
- **Cost:** Each command reads a pack with a damaged table once more.
- **Test:** `TestRestoreOmitsNoValueAfterADamagedSize`.
