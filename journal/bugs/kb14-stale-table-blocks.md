# `kb14_stale_table_blocks` (KB14, KB15): blocks of an older table pass their checksums

**Found by** an audit, as a limit, and shown on real processes by an independent model tester of recovery.

**Symptom.** After 16 KiB of a leader's table were overwritten with that range of an older table, a get returned a replaced value under a healthy status.

**Cause.** Pebble's checksum is inside its block and names neither file nor offset. Tables with the same keys and value sizes have the same block offsets.
`TestDamagedTableYieldsNoWrongRecord` missed this, because its two tables had different value sizes.

**Fix.** Each table has a file with the CRC-32 of each 4 KiB page, which is synced before the MANIFEST names the table. Every read, the scrub's too, is verified against it,
and a mismatch replaces the store. A table without an intact checksum file is read as before, until the next scrub writes one. So stores of earlier releases open, and 77eb4b2 opens these.

A snapshot reads through the same check, so such blocks no longer spread (KB15). A wrong record now needs a fault of memory or a processor before the checksum is computed, which is outside the fault model.

**Rejected** by reasoning. Masking the table's bytes with a function of file and offset needs no second file, but 77eb4b2 could not read the store during a rolling upgrade.
A salvage [verifies fewer pages](salvage-takes-stale-block.md).

**Cost.** One more file and fsync per table, 0.1% of the tables' size on disk and in memory, and a copy and CRC of about 8 KiB per block that is not cached.
Tables of earlier releases are unverified until the first scrub, within an hour of the start.

**Tests.** `TestBlocksOfAnOlderTableAreNeverRead` and `TestSnapshotDoesNotSpreadBlocksOfAnOlderTable` fail without the check. `TestChecksumFilesFollowTheirTables` covers orphaned and corrupt files.
