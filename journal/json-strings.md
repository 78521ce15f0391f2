# Large JSON strings

## Problem

Import and the Workers KV bulk routes carry values of up to 25 MiB as JSON strings, and must stay within 1.5 times the time of the native API.
The first loops went byte by byte through a table. They never mispredict, but CJK text with one line feed in 190 bytes was as slow as the densest input,
and a run of `\u` escapes was 4 times slower still. The search for a string's end ran on one goroutine.

## Options

GB/s of decoded text on one core, for 4 MiB of random content: the best of 25 interleaved runs on overloaded cores.

| | ASCII | 1 escape in 12 | 1 in 2 | CJK | CJK as `\u` |
|---|---|---|---|---|---|
| escape: table per byte | 3.4 | 0.63 | 0.65 | 0.62 | |
| escape: sonic 1.15.5 | 8.1 | 1.18 | 0.18 | 6.8 | |
| escape: blocks (chosen) | 4.0 | 1.14 | 0.99 | 2.5 | |
| unescape: table per byte | 2.5 | 0.61 | 0.44 | 0.69 | 0.15 |
| unescape: sonic 1.15.5 | 11.6 | 1.45 | 0.20 | 8.8 | 0.47 |
| unescape: blocks (chosen) | 3.5 | 0.90 | 0.38 | 2.0 | 0.62 |

The block loops compute a bit mask of the special bytes in 32 bytes, copy the block, and copy its rest again after each escape. So a block mispredicts once, not once per escape.
With more than 7 escapes, escaping returns to the table: without that, the dense case fell to 0.6 times the old speed.

sonic would have deleted the loops, and is 3 to 4 times faster for sparse escapes. It lost because it is 2 to 5 times slower in the case that is furthest from the target,
and would link a JIT compiler into every node.

| other changes, each by itself | result |
|---|---|
| The check for escapes uses `IndexByte` and `ascii.ValidPrint`, which have vector code. | 4.5 to 9.1 GB/s for ASCII; 6.9 for CJK |
| The 3-byte UTF-8 encoding is inline in the `\u` loop. | From 0.8 to 1.3 times sonic's speed |
| Search and unescape run on pieces of 128 KiB, on up to 8 goroutines. | Not timed apart; see [import-export.md](import-export.md). |
| `Outline` replaces large strings by random placeholders. | Import's regular expression is gone, and bulk puts share the shortcut. |

| lost | result |
|---|---|
| segmentio/encoding 0.5.4 | With 1 escape in 12 it escaped at 0.44 and unescaped at 0.06 GB/s, against 0.72 and 0.30 for the table in that run. |
| Copying blocks without escapes, and the table for the others | Escaping CJK doubled, but unescaping fell from 0.72 to 0.34 GB/s at 1 in 12: the larger loop spilled its registers. |
| simdjson's carry method for backslash runs, in the search for the end | 2.3 against 3.8 GB/s at 1 in 12, and 1.6 against 1.3 at 1 in 2 |
| Sizing the output by extrapolation alone | Control characters in the first 32 KiB would allocate 6 times the value, so the estimate is limited to twice the rest. |

The losing loops were a few lines each, and were not kept as patches.
