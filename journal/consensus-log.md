# One log for all groups, and snapshots without a directory swap

## The log names the store

Installing a snapshot must replace the database and reset the Raft log together. The first plan had a pointer file per group, swapped by rename, followed by a log
record. Either order leaves a crash window, and in one order the window looks like a rolled-back database, which would turn a power loss into a disk fault.
Stores now have random names, and a checkpoint record names the current one. One record commits both changes, and the old and new databases can be open together,
so a long scan keeps its reference instead of blocking the install.

Chunks are written as ordinary batches into the new database. Building and ingesting tables would save the memtable insert (about 1.3 µs per key) and some
compaction; it was not built. An empty replica caught up with 300 MB (50,000 values) over loopback in 3.1 s, in one run.
Stores of several GB, or with small keys, have not been measured.

## Truncation

Tracking the oldest file that each group needs lets an idle group, or an uncommitted tail, pin files. Instead, above 4 files every store is flushed and every
group's remaining log, usually a few entries, is written again as a checkpoint. The cost is that a restart forgets the entries before the last checkpoint, so a
follower that lags behind it needs a snapshot. The entries kept in memory for slow followers (16 MiB, 16 times that for one that is catching up) are independent
of the files.

## Torn tail or damage

One frame is one sync, so an intact frame after a broken one proves damage. A flipped bit in the last frame cannot be told from a torn write. That is safe only
because every start runs rejoin. The scan for later frames must not be fooled by a recycled file or by a key that a client chose, so a frame starts with a random
per-file salt XOR its offset. A checksum seeded with the file number alone would let a tenant make all replicas look damaged.

A failed write or sync is never retried in place: the batch goes to a new file whose header excludes the failed frame. A full disk thus looks like a stalled one,
the node gives up leadership, and it recovers by itself.

The test that fails or crashes every file system operation found one bug: a file became a spare although the sync of its rename had failed, and after a crash it
appeared under its old name with a new header.

## Pebble

- Pebble subtracts memtables from the block cache. Five busy replicas with two 32 MiB memtables each would leave nothing of 256 MiB, so the cache's capacity grows
  with the number of replicas. This was read in Pebble's source, not measured.
- The compaction scheduler without its 100 ms ticker is meant for tests. The ticker matters only when the concurrency limit changes, so the limit is constant.
- With the index machine on 5 replicas, `L0CompactionThreshold` 12 in place of 4 lowered CPU per put from 99 to 91 µs for overwrites and from 91 to 77 µs for
  inserts. One `write` per 4 KiB block was 7.5% of all CPU, so tables go through a 256 KiB buffer. Snappy stays: no compression costs 50% more disk.

## Spare files leaked after I/O errors

`TestCrashOrErrorAtAnyOperation` failed once, on its bound of the file count. Its errors vary between runs despite its seed, probably because the crash images draw from the same generator in map order.
The log forgot a spare when starting a file from it failed, or when the directory sync after its renaming failed. The file stayed on disk until the next start. No frame was at risk.
With one operation in ten failing, 2,000 appends left 352 spares; now at most 5 remain (`TestErrorsLeakNoSpareFiles`).
The fix followed the soak of `b2a5e5d`, which was not repeated. It changes only what happens after an I/O error.
