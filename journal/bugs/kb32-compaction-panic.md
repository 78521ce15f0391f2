# `kb32_damaged_table_panics_compaction` (KB32): a failed read makes a compaction panic

**Found by** an audit, with 1 of 13 truncated tables.

**Symptom.** The control process ended with a panic of Pebble. A flipped bit has the same effect, and no start notices one, so each start could repeat the compaction.

**Cause.** Pebble 2.1.7, its newest release, panics if a read fails while a compaction drops a `SingleDelete` (`skipDueToSingleDeleteElision`). The reverse and expiry indexes used that kind.
The panic is on Pebble's own goroutine, where nothing can recover it. Thousands of compactions with injected read errors and other kinds of record did not panic.

**Fix.** The indexes use `Delete`, which gives the same state. Tables of earlier releases still hold `SingleDelete`s until they are compacted, so a failed read also creates the file
`failed-read` before it returns. Such a table can still end the process once, and the next start sets the store aside.

**Cost.** A tombstone per changed hash or expiry lasts until it reaches the last level. `BenchmarkGroup/overwrite` with 3 replicas and 1.5 million puts showed no difference: 58 to 59 µs of CPU per put, against 60 to 63 µs (two runs each).

**Tests.** `TestCompactionSurvivesAFailureOfEachRead` panics without the first change, and `TestStoreWithAFailedReadIsNotRecoveredAfterACrash` fails without the second.
