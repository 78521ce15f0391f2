# A bad sector in a record stopped the segment's compaction

`unreadable_record_stops_compaction` was found by an independent model tester (area: storage), as a case of [a bad footer](unreadable-footer-stops-compaction.md).

- **Symptom.** A node started after a crash with an unreadable block among the records of its last segment. After every key was deleted, the whole segment stayed.
- **Cause.** Compaction frees space by removing a file, and skipped this one: the block may hold the last copy of a body and become readable again. Only the data gives a record's hash, so the node cannot ask whether it is live.
- **Fix.** Recovery notes the gaps between scanned records that overlap an unreadable block. Compaction relocates the indexed copies and punches holes over everything but those gaps. It first makes an `.unsealed` file durable, because a footer that becomes readable would list the punched records. Such a segment counts with its allocated blocks, also after a restart. Its file is removed once a start or a scrub has read it whole.
- **Rejected.** Removing the file once the node lacks no body: it may hold the last copy of a placement group that has moved away. Zeroing the footer's trailer, as for other segments: those bytes may be unreadable, or belong to a record.
- **Cost.** The records that touch a bad block stay, rounded up to whole blocks. On a filesystem without `FALLOC_FL_PUNCH_HOLE` the segment stays as before, and its live copies are relocated once in vain.
- **Test.** `TestPartialSegmentFreesGarbageAndKeepsUnreadableRecords`, `TestPunchedPartialSegmentIgnoresFooterThatBecomesReadable`, `TestPartialSegmentOnFullFilesystemKeepsUnreadableRecords`, `TestPartialSegmentThatCannotBePunchedStopsNoOther`.

## The script

It required the removal of the file, which would destroy the unreadable record. It now requires that at most 128 KiB of the segment's 15 MB stay allocated, that `disk_bytes` shows this, also after
another crash, and that the node alone serves the record once its sector is readable again.

Its set-up also failed in 2 of 11 runs with "not healthy after 90 s". That was a defect of the script. It marked the bad block as used without updating the free block counts.
When ext4 noticed ("block bitmap and bg descriptor inconsistent"), it stopped using that block group, about half of the filesystem. The node was then within its reserve of 128 MiB, reported itself as full and refused the repair.
The script now runs `e2fsck` after the change. It also keeps files off the last block, which it makes unreadable: `RESERVE` got that block in 2 of 9 runs.
