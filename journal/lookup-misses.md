# Lookups that miss the head cache

## Problem

With 133 million keys per group, two thirds of the lookups miss the head cache, and each took 75 to 90 µs ([large-runs](large-runs.md)). The profile was spread over the tables of all sublevels.

Every flush has range deletions, of old journal records and of expired results. Their prefixes lie on both sides of the heads, so one table held all three. For each table with a range deletion,
Pebble opens two more iterators and interleaves one with the point keys, before it even asks the filter.

## Tables of their own for the heads

`SpanPolicyFunc` ends a table at both bounds of the heads. The stored format is unchanged, and old tables disappear with their next compaction.

`experiments/large-index/layout` with `-journal`, `-split` and `-lookup-batch`: 8 million keys, 450,000 overwrites in 6 sublevels, a block cache of 128 MiB, and uniform lookups from the page cache.
Both variants ran at once on a busy machine, three times. CPU µs per lookup:

| keys per iterator | shared tables | own tables (chosen) |
|--:|---|---|
| 1 | 38.0, 38.0, 40.3 | 25.0, 28.0, 28.8 |
| 16 | 23.4, 25.0, 26.5 | 18.7, 20.7, 21.2 |

The overwrites cost the same, 19.6 and 19.9 µs in one run, although a flush writes one or two more files. Reading the data block is now a third of a lookup, and opening and closing the tables' iterators another third.

On `writes` with 150,000 keys, which fit the head cache, nothing changed: the control nodes took 131, 120, 121 and 112 µs per operation before, and 127, 122, 122 and 111 after, in four paired runs at 7,000/s.

The reproductions and the salvage test that damaged "the newest table" now select their tables by content or by flush. One expected failure had stopped occurring, because its script no longer destroyed the heads.
