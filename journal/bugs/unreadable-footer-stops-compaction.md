# A bad sector in a footer stopped the segment's compaction

`unreadable_footer_stops_compaction` was found by an independent model tester (area: storage).

- **Symptom.** A node started with an unreadable last block in a segment. After every key was deleted, the segment's 28 MiB stayed.
- **Cause.** Recovery assumed that any unreadable block may hold a record that the index lacks, and compaction skips such a segment.
- **Fix.** Recovery encodes the footer of the records that it has scanned. If the bytes before the first unreadable block are the start of that footer, at its offset, the rest of the file holds no record, and the segment is compacted like any other.
- **Rejected.** Writing the footer again: a write of part of a bad block reads it first, and its `EIO` would take the disk out of service.
- **Regression.** On a full filesystem, erasing such a footer fails, which ended the whole compaction (`bad_footer_blocks_full_compaction`, found by an independent model tester of this fix). It now goes on to the next segment.
- **Cost.** None.
- **Test.** `TestSegmentIsCompactedOnlyIfItsUnreadableBlockHoldsNoRecord`, `TestSegmentThatCannotBePunchedStopsNoOther`.

A bad block among the records is [another bug](unreadable-record-stops-compaction.md).
