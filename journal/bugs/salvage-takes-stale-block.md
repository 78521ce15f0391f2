# A salvage took blocks of an older table

`salvage_takes_stale_block`. Left open by [the page checksums](kb14-stale-table-blocks.md), and then shown on real processes.

**Symptom.** One replica's table had 16 KiB of an older table. The salvage took those records, and refused because other replicas contradicted them. In a package test with one table, it returned the older values.

**Cause.** It read tables without their page checksums, because verifying every page would make one flipped bit cost the neighboring blocks, or the index and so the whole table.

**Fix.** A read verifies only the page that holds the block's own checksum, which then proves the rest of the block. That page may differ by one bit, which its CRC-32 shows: it is then this table's, and Pebble finds the damaged block.
A page of another table passes with a probability of 2^-17.

**Cost.** Damage of more than one bit also costs the intact blocks that end in that page, on that replica. In a table's last page, it costs the table.

**Tests.** `TestBlocksOfAnOlderTableAreGaps`. `TestFlippedBitCostsNoMoreThanWithoutChecksums` guards the cost.
