# A verification took a prune for damage

`verify_during_prune_reports_damage` was found by an independent model tester of backup and restore.

- **Symptom.** `backup verify` failed for an intact backup whose pack a prune had just compacted.
- **Cause.** A deleted pack counted as damage.
- **Fix.** If a pack has disappeared during a failed verification, it starts again with a new index. After 3 attempts its error names the prune.
- **Cost.** The backup is read again.
- **Test.** `TestVerificationOutlastsAPrune` runs a prune before each request of the verification.
