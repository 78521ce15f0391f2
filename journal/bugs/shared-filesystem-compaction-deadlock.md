# Compaction deadlocked on a shared filesystem

`shared_filesystem_compaction_deadlock` was found by an independent model tester (area: repair).

- **Symptom.** Six nodes on one full filesystem freed nothing after 40% of the keys were deleted, and puts got 503 also after a restart.
- **Cause.** Each node counted the same 128 MiB as its reserve. They used it up together, and a segment freed nothing before its last body had moved.
- **Fix.** Without space, compaction punches holes over the segment's garbage and relocated records, and continues. It first [erases the footer](xfs-compaction-deadlock.md), so a start scans the segment instead of indexing its footer.
- **Rejected.** A lock per filesystem, which has no common path, and does not help once another program has taken the reserve.
- **Cost.** Only on a full filesystem: a get of a range that races with the punch fails its verification, and is repeated elsewhere. The filesystem must support `FALLOC_FL_PUNCH_HOLE`.
- **Test.** `TestCompactionFinishesOnAFilesystemWithoutFreeSpace`.
