# `value_taken_for_footer`: a value passes for its segment's footer

**Found by** an independent model tester of the storage layer.

**Symptom.** A tenant put a value whose last 48 bytes were an empty footer of the active segment, and the three storage nodes crashed. Each loaded the segment as empty, and compaction removed it. Another tenant's 100 values were lost.

**Cause.** `readFooter` trusted any end of a file with the right identity block and CRC. Neither is secret, and a value that ends on a block boundary is the end of the file until the next write.

**Fix.** An empty file, `<file id>.segment.unsealed`, becomes durable with the segment's directory entry, and is removed after the footer's fsync. While it exists, a start ignores the end of the segment and scans its records.
Earlier releases ignore the name, so the format version is unchanged.

Rejected by reasoning, and not built:

| option | why not |
|---|---|
| Pad each write with zeros | A full disk or a power loss can still end the file inside a value. |
| Compare the footer with the last record's header | A value can contain that header too. Only a walk over all records proves a footer, and that reads the whole disk at each start. |
| A random number in the header, repeated in the footer | It needs a new format, and still gives old segments no protection. |

**Other cases.** A frame of the write-ahead log is tagged with a random salt. A backup pack's table precedes its bodies, and its length is in the object's name. So is a large body's size.
The scan of a segment looks inside a value only if that value's record is damaged, and names what it finds by its hash.

**Segments of 77eb4b2.** They have no such file, and their directory has the same format version as that of 33871786. So until the first chosen prefix raises that version, each start scans the newest segment, and marks it if its footer lacks an intact record.
The first version marked it if a record reached into its last bytes. An independent test showed that this missed a value cut short at its imitated footer, and needed a new file on a full disk.
That reads up to 64 MiB, which was not timed. `TestRecoveryIgnoresAnImitatedFooterWithoutAnUnsealedFile` fails without it.

**Older segments of 77eb4b2.** One whose footer it failed to write can be any segment, and was at first not scanned.

| option, compared by reasoning | result |
|---|---|
| Scan every segment at the first start | The upgrade of a node would take as long as a read of its disk. |
| Scan the last 2 MiB for a record that reaches into the footer | A failed write leaves a value without its header, which the next write has replaced. Only a walk from the first record is a proof. |
| Compact nothing until a background scan has finished | A nearly full disk would free no old garbage for hours after the upgrade. |
| **Believe the footers, and verify each before it can destroy a record** | Chosen. The scrub verifies the rest, and the file `FOOTERS-VERIFIED` ends it. |

An imitated footer can also list another segment's body, which makes the true copy look like garbage. So a start notes which unverified segments replaced copies of which others, and compaction verifies those too. Such an entry never replaces a large file.
Until its segment is verified, a hidden body counts as missing on that node. Each older segment costs one more read and hash, within the budget of the compaction or scrub; that was not timed.
`TestCompactionKeepsTheRecordsThatAnOldImitatedFooterHides` and `TestScrubVerifiesOldFootersOnce` cover both paths. A segment that an earlier release has already compacted away is gone before this one runs.

**Remaining.** A sealed segment that a disk fault truncates exactly at the end of such a value loses its copies on that node, as if the file had been removed; the node's reconciliation restores them.

**Cost.** One creation and one removal of an empty file per 64 MiB segment, without another fsync, and one `stat` per segment at a start. Not measured by itself.

**Test.** `TestRecoveryIgnoresAValueThatEqualsTheFooterOfItsSegment` loses both of its bodies without the fix.
