# One slowly failing byte cost a restore its whole pack

`bad_sector_omits_whole_pack` was found by an independent model tester of the fixes to backup and import.

- **Symptom.** With one unreadable byte in an S3 object, every restore wrote 0 of 999 intact values.
- **Cause.** [The first fix](unreadable-pack-blocks-repository.md) split a failed read depth-first, and refused all reads of a pack after 20 s of failures. That time passed before any intact half was read.
- **Fix.** The split is breadth-first, and no read is refused untried. Only the splitting stops, after more than 64 consecutive failures that took over 20 s.
- **Cost.** A restore waits for about 11 failed reads per bad sector among 1,000 values. Intact values amid dozens of slowly failing ones can still be reported as damaged.
- **Test.** `TestSlowlyFailingSectorsCostOnlyTheirValues`.
