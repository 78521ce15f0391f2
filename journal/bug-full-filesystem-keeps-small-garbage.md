# Compaction of small values freed nothing on a full filesystem

`full_filesystem_keeps_small_garbage` was found by an independent model tester (area: storage).

- **Symptom.** Another program filled an ext4 filesystem, and 60% of the values of 300 bytes were deleted. Every compaction failed with `ENOSPC`.
- **Cause.** No block held only garbage, so [punching holes](bug-shared-filesystem-compaction-deadlock.md) freed only the zeros at the end of the segment. Compaction needed up to 512 KiB for its first write, and tried no smaller one.
- **Fix.** A run that does not fit is halved, down to one record. Each relocated part frees more blocks than it takes.
- **Cost.** Only on a full filesystem: up to 17 more failed writes per segment, and more passes over the index.
- **Test.** `TestCompactionOfSmallBodiesNeedsLessSpaceThanOneRun`.

## Still open

`no_free_block_stops_compaction`: halving does not help if no block is free and none can be punched. A footer of small records is a tenth of its segment and can be punched, so this takes a node whose sparse segments all lack a footer, such as one with a single segment.
Moving records within their segment could lose them in a crash. A preallocated segment on each node would close the case; it was not built.
