# Numeric flags got other values

`flag_values_misread` was found by an independent model tester of recovery.

- **Symptom.** `prune --keep 010` kept 8 backups, and `--quota 0.5` removed the quota.
- **Cause.** pflag parses integers with base 0, and `byteSize` truncated a fraction of a byte.
- **Fix.** Every integer flag in the command tree is wrapped to be decimal, so a new flag cannot repeat the mistake. A size with a fraction needs a unit, and must be at least one byte.
- **Cost.** Hexadecimal numbers and digit separators are refused.
- **Test.** `TestEveryIntegerFlagIsDecimal`, `TestSizeWithAFractionNeedsAUnit`.
