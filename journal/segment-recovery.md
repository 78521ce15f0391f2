# Records, deletions and compaction in the body store

The choices here were reasoned, and then tested with a fault at every filesystem operation. No alternative was built.

## Records do not contain their hash

A hash in both the record and the footer costs 84 bytes per body, which is 1.42 times a 200-byte value before any garbage. With the hash in the footer only it
costs 47 (measured: 247.0 bytes per 200-byte body). A scan recomputes the hash from the data, which also settles values that contain record-like bytes: whatever
the scan finds, it names correctly. The price is hashing one segment after a crash. The data checksum is seeded from the hash, so a read that lands on another
intact record fails.

The first scan tested a header at every byte of the zeros after the last record. It now skips runs of zeros; that gain was not measured by itself.

## Deletions are not logged

Tombstones must outlive every older copy, be ordered against later puts, be carried through compaction, and find space on a full disk. An error in any of these
removes an acknowledged body. Without them the worst case is that garbage returns at a restart, limited to what compaction had left, and a restarted node
is reconciled anyway. Large files carry a unique file id, so a delayed unlink cannot hit a later copy.

A corrupt copy would return in the same way and count as present, so its segment is always selected for the next compaction. A restart before that compaction
hides the corruption until the next read or scrub. [disk-judgement.md](disk-judgement.md) covers reads that fail.

## Compaction

Live copies go through the ordinary group commit, and a segment is removed when the index has nothing in it. There is no manifest and no second write path.
Separate output segments would keep old and new bodies apart and copy less over time; that was not tried.

A fixed threshold of 20% garbage per segment would copy 4 bytes for each byte freed. Selecting the sparsest segments until the whole disk meets 1.25 times the
live bytes copies less when garbage is uneven. The first version stopped exactly at its trigger, and the padding that it added triggered it again: a test with
250-byte bodies had work left after two passes. It now starts a sixteenth of a segment above the target and does not count the zeros ahead of the active segment.
