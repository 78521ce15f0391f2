# Billing counts that a kill lost, or an old file repeated

- **Found by:** reading, as the limits of [the counts file](kb54-killed-gateway-loses-request-counts.md) and of [its check for old copies](old-counts-file-counts-twice.md).
- **Symptom:** A kill lost the counts that were moving into a report, those beyond a report's 50,000 rows, those of tenants that shared a slot, and a slot that was being written.
  A successor that found the file locked ran without it. An old copy of the file was billed again if it had a damaged report or over 50,000 tenants.
- **Cause:** Counts passed through the heap on their way from a slot to a report, and no change of the file was atomic.

## Fix

Counts never leave the file.

| case | rule |
|---|---|
| A kill inside a store | Each slot, and the ledger of reports, has two records with checksums, which are written in turn. That also repairs a flipped bit. |
| A kill while counts move | The report is stored first, with the index of each row's slot. Its rows are then subtracted, and each slot keeps the number of the last report that was. The successor repeats the subtraction. |
| Over 50,000 rows | The other rows stay in their slots. |
| Tenants that share a slot | The second gets an overflow slot, and the file grows by pages of 4,096. |
| A locked file | The start waits 10 s, and then fails. A process beside the holder would make the holder's file look like an old copy. |
| An old copy with a damaged report | The report's id is in the ledger, and each row has its own checksum. A damaged row is omitted. |
| An old copy with over 50,000 rows | Every report of adopted counts names its predecessor, not only the first. |

**Wrong guess:** the last case needs a reply that says whether the leader dropped a report. It does not: the next report names the dropped one, which the totals lack, so the existing rule drops it too. The leader and the messages are unchanged.

| rejected by reasoning | why |
|---|---|
| Counters that check themselves, as multiples of a constant | One store per counter and no mirror, but a random word passes once in 4,000 to 60,000, and byte counts can overflow in a long outage. |
| Cumulative counters beside the reported ones | The subtraction is idempotent without a mark, but `Add` is still not atomic. |
| Two banks that swap at a report | Partitions and the limit on rows need a part of a bank. |

## Cost

The file has 11.5 MiB in place of 7. `BenchmarkAdd` with a file, on one core, alternating, at a load average near 100 on 24 cores, in ns:

| | 1 tenant | 40,000 tenants |
|---|---|---|
| before | 41, 39, 45; later 91, 42, 33 | 202, 193, 265; later 314, 205, 154 |
| the slot copied to the stack and back | 87, 132, 121 | 257, 314, 286 |
| **the slot changed in place** | 83, 60, 77 | 263, 166, 274 |

So a request pays roughly 30 ns, and allocates nothing.

## Remainder and tests

If the filesystem has no space for a page, those tenants' counts are on the heap, as without the directory. A file whose two ledger records are both damaged is discarded.

`TestKillsAtRandomInstructionsChangeNoCount` kills a child process 12 times while it counts 131,072 tenants and reports them; it passed 10 of 10 runs.
`TestKillKeepsTheCountsOfManyTenantsThatShareSlots`, `TestKillWhileCountsMoveIntoAReportLosesNone`, `TestFileOfAnEndingProcessIsAdopted`, `TestEveryReportOfAdoptedCountsNamesThePreviousOne` and `TestDamagedReportKeepsItsSequence` have one case each.
