# Compaction of small values could not start without a free block

`no_free_block_stops_compaction` was found by an independent model tester (area: storage), as a case of [a nearly full filesystem](full-filesystem-keeps-small-garbage.md).

- **Symptom.** Another program took the last block of the filesystem of a node with one segment, and 60% of its values of 300 bytes were deleted. Every compaction failed with `ENOSPC`, on ext4 and on XFS.
- **Cause.** The segment had no footer and no block of garbage alone, so nothing could be punched before a record was relocated, and no record could be relocated.
- **Fix.** Each node preallocates 2 MiB in an empty file, `RESERVE`. Compaction removes it when a single record does not fit after the punch. From there, each relocated part frees more blocks than it takes. The file is allocated again at a start, after a compaction and with the periodic check of the files, if 4 MiB are free.
- **Rejected.** Moving records within their segment, which could lose them in a crash. A preallocated segment, which no other program could take, but which needs a second way to create a segment and its `.unsealed` file. A reserve file was [rejected earlier](xfs-compaction-deadlock.md) as a replacement for punching; here it only follows a punch that was not enough.
- **Limit.** A program that takes every block as soon as it is free can take these too, as it can take punched ones. Compaction then waits for free space. A node that has never had 4 MiB free under this release has no reserve file.
- **Cost.** 2 MiB and one inode per storage node, which `disk_bytes` does not count.
- **Test.** `TestCompactionOfSmallBodiesNeedsNoFreeBlock`, `TestReserveSurvivesFullStartAndReturnsWithFreeSpace`, and the script `no_free_block_stops_xfs_compaction`.
