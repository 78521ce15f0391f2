# Compaction of small values freed nothing on a full filesystem

`full_filesystem_keeps_small_garbage` was found by an independent model tester (area: storage).

- **Symptom.** Another program filled an ext4 filesystem, and 60% of the values of 300 bytes were deleted. Every compaction failed with `ENOSPC`.
- **Cause.** No block held only garbage, so [punching holes](shared-filesystem-compaction-deadlock.md) freed only the zeros at the end of the segment. Compaction needed up to 512 KiB for its first write, and tried no smaller one.
- **Fix.** A run that does not fit is halved, down to one record. Each relocated part frees more blocks than it takes.
- **Cost.** Only on a full filesystem: up to 17 more failed writes per segment, and more passes over the index.
- **Test.** `TestCompactionOfSmallBodiesNeedsLessSpaceThanOneRun`.

A filesystem without any free block is [another bug](no-free-block-stops-compaction.md).
