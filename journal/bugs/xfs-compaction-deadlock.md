# Compaction deadlocked on a full XFS filesystem

`xfs_compaction_deadlock` was found by an independent model tester (area: storage).

- **Symptom.** Six nodes on one full XFS filesystem freed nothing after 40% of the keys were deleted. The [earlier fix](shared-filesystem-compaction-deadlock.md) worked only on ext4.
- **Cause.** Before it punched holes, compaction created the `.unsealed` file, and a full XFS filesystem creates no file. It also ended at the first segment that it could not copy, so it never reached the others' garbage once another program had taken the freed space.
- **Fix.** It zeroes the trailer of the footer in place, so a start scans the segment, and no value can end the file. After a segment that it has punched in vain, it punches the next.
- **Rejected.** A reserve file, whose space another node can take between its removal and its use.
- **Cost.** None.
- **Test.** `TestCompactionPunchesEverySegmentWithoutCreatingAFile`.
