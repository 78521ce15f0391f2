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

## The cases above 1.5 times

Three cases still missed the target: the first bulk get of cached values with escapes, the import of emoji as `\u` escapes, and `certkv list`
(see [import-export.md](import-export.md)). **These attempts left all three above it.** Old and new alternated on 6 or 26 cores of a shared VM, so the figures are noisy.
The designs that lost are in `experiments/json-strings`.

### First bulk get

| option | result | verdict |
|---|---|---|
| Escape pieces of 128 KiB in parallel into pooled buffers, then join them | One 4 MiB value on 6 idle cores, into memory that is already mapped: 4.6-4.8 to 1.7-1.8 ms. For whole requests, see below. | Lost |
| Workers append their pieces in turn | No faster than one core: 2.4 against 2.3 ms, best of 41, both with the next option. Probably each turn waits for a wakeup that takes as long as a piece. | Lost |
| A table of byte pairs (512 KiB), from one added byte in 16 | Medians of two runs: 1 in 2 from 5.8 to 3.5 ms, and 1 in 12 from 3.6-4.5 to 3.0-4.0, but Go source from 3.1-3.3 to 4.5-4.8. | Lost: it suits only random text. |
| That table only for dense blocks | 1 in 2 from 7.1-7.7 to 5.9 ms, but control characters from 6.7-7.0 to 10.3. | Lost |

Elapsed µs per 4 MiB key with an escape in every 12 bytes, each run in a new cluster. The parallel version limits itself to 64 MiB of text at a time.

| | native | one core per value | parallel |
|---|---|---|---|
| 8 requests at once, 26 cores | 333 to 555 | 596, 627, 776, 631 | 644, 942, 670, 797 |
| 8 requests at once, 6 cores | 606 to 769 | 2777, 2508, 3640 | 2537, 2065, 1866 |
| 1 request at a time, against 4 native gets, 26 cores | 544 to 731 | 4462, 5588, 3320, 4452 | 4290, 4744, 4545, 3648 |
| the same, as a cluster's first bulk gets | 589 to 1107 | 4105, 3472, 5030, 3649 | 3396, 2973, 3706, 4307 |

The guess that the one core per value is the limit was wrong. The benchmark's 8 requests already escape 32 values at once, and with 26 cores the extra copy
raised the CPU per key from 6.7-7.6 to 7.8-10.7 ms. The gain on 6 cores is unexplained, and did not carry over. A single request gained nothing beyond the noise.
It takes 4 to 9 times as long as four parallel native gets. The likely rest is the first touch of the result's pages, which the cache keeps and so no pool can supply,
and one connection against four; they were not timed apart.

The floor is CPU: escaping alone takes 3.4 to 4.8 ms per key, and a whole native get 1.3 to 2.8 ms. With 26 cores and two iterations per run, the unchanged code
measured 1.1 to 1.6 times native elapsed, and with 6 cores 4 to 7 times. Escaping while sending would need no new pages, but would cache nothing; it was not built.

### Import of emoji as `\u` escapes

Milliseconds for the check alone of twelve 16 MiB values (600 MB of JSON Lines), as medians of 9.

| option | 6 cores | 26 cores | user CPU, 26 cores | peak RSS, MiB | verdict |
|---|---|---|---|---|---|
| before | 232 | 146 | 1061 | 1176 | |
| A loop for runs of surrogate pairs, with the UTF-8 encoding inline | 194 | 133 | 762 | 1177 | Chosen |
| That, and 8 large pieces per value | 172 | 138 | 754 | 1057 | No gain on 26 cores; a change of two lines, not kept |
| That, and workers that append in turn | 208 | 193 | 858 | 828 | Lost |

By itself, the loop went from 0.82-0.86 to 1.39-1.56 GB/s of input; `\u` CJK went from 0.93-0.97 to 0.89-0.92 (best of 60).
It saves CPU, but **the whole import is not measurably faster** on 26 cores:

| ms | before | the loop | the loop, and no second search for the ends of checked lines |
|---|---|---|---|
| `BenchmarkTransfer`; native took 357 to 462 | 637, 661, 672 | 612, 713 | 655, 650, 632 |
| the same file again and again, median and range of 9 | 335 (273-375) | 338 (272-416) | 352 (283-381) |

So the second search stays. The check, which must end before the first put, takes 133 ms, against 57 ms for ASCII and an allowance of about 180 ms.
The other 140 ms above native were not attributed; the benchmark's records also have hashes to verify, and the process unmaps 1.1 GiB when it ends.
[import-export.md](import-export.md) later attributed them, and adopted the change without a second search.

## Escaping while sending

The first bulk get escapes all values and then sends them, so overlapping the two might approach the longer one. A prototype checked UTF-8, escaped each value on its own
goroutine in pieces of 256 KiB, and sent each piece when it was ready, with chunked encoding. It cached nothing and did no memory accounting, so it bounds the gain.
Elapsed µs per 4 MiB key on a 32-core VM: the median and range of 6 samples from 3 alternating runs, and the ratio to the native median of the same clusters.

| | 1 escape in 12 | ratio | 1 in 2 | ratio |
|---|---|---|---|---|
| escape, then send (kept) | 1317 (1055-1968) | 1.55 | 1852 (1750-2545) | 2.5 |
| pieces in new memory, which a cache could keep | 1262 (1087-1905) | 1.63 | 2163 (1603-3813) | 2.7 |
| pieces in pooled buffers | 1282 (919-1701) | 1.58 | 1759 (1188-2446) | 2.0 |

Lost. With 32 values in progress, the cores are probably busy either way. Pooled pieces may help the densest text, but every later get would escape again, where it is now at 1.0.
A single request was not measured.
