# Scores at full size, and the index's compactions

## Problem

Streams, chosen placements, compact references, short rounds and one index group had each been measured with few keys. One run of `small` with all 3 million keys then looked like a regression:
c0cdb101 needed over 220 s to preload and missed the limits at 45,000/s, where 33871786 needed 160 s and passed 54,675/s. The suspects were the single group, the hint, the short rounds and deferred background work.

## Method

`experiments/full-size-scores/compare.py` on an idle machine with 32 cores. Two or three clusters ran at once, on 8 cores each, and shared the disk and the generators' cores. Each binary generated its own load.
Steal time was at most 0.1%, and no answer was wrong. **Every row is one run.** A compaction moves a slot of 4 s by up to a fifth, and 33871786 scored 11,960 and 9,655 in its two runs of `small`.

A cell is the rate in 1,000/s, `+` or `-` for the limits, and operations per CPU-second. The parentheses of a miss have the p99 of gets and puts in ms. The score is bold.

## One group against three (9a9244cb)

| run | preload, s | slots of 4 s |
|---|--:|---|
| `small`, 1 group, streams | 216 | 45- 15,042 (7.7, 85); 56+ 19,930; 70+ **22,438**; 88- 20,298 (10.0, 44); 110- 20,653 (27, 57); 137- 20,490 (655, 672) |
| `small`, 3 groups, streams | 180 | 45- 15,779 (7.2, 83); 56- 17,859 (9.0, 78) |
| `small`, 33871786, HTTP | 157 | 35+ 9,644; 44- 10,434 (7.1, 55); 55+ **11,960**; 68- 11,321 (10.9, 42); 85- 13,451 (15, 45) |
| `writes`, 1 group, streams | 38 | 12+ **7,345**; 15- 7,120 (9.7, 56); 19- 6,730 (14, 51) |
| `writes`, 3 groups, streams | 35 | 12+ **6,631**; 15- 6,408 (14, 75); 19- 6,844 (12.5, 48) |
| `writes`, 33871786, HTTP | 30 | 10+ 5,415; 12.5+ 6,230; 16- 5,335 (7.3, 63); 20+ **6,023**; 24- 6,352 (10.4, 46); 31- 7,169 (21, 65) |

So the single group was a wrong guess, and stays the default. It preloads 20% slower than three, with 10% more control CPU time (409 s against 373, and 343 in 33871786), but was about a tenth cheaper in three of five slots, and within 5% in the others.

## Compactions

Profiles on a busy machine showed flushes and compactions at 23% of the control nodes' time in `small` with 1.5 million keys, and at 36% in `writes`. A log of their reasons showed `tombstone-density` compactions from level 0.
Pebble counts a block with over 100 tombstones as dense, and an overwrite deletes a reference and a hint, both short enough for that. A table with 10% of such blocks is compacted at once, with up to 40 times its size from the level below.

| 46c15da5, streams | control CPU s of the preload | first slot, of 60 s | its control µs | later slots of 4 s |
|---|--:|---|--:|---|
| `small` | 424 | 56- 14,971 (12.7, 44) | 37 | 70- 18,012 (11.1, 42) |
| without those compactions | 418 | 56- 16,894 (11.1, 42) | 31 | 70- 21,669 (10.2, 35) |
| and 12 sublevels in place of 6 (kept) | 356 | 56+ 18,732 | 24 | 70- 24,155 (10.6, 47); 88- 24,086 (21, 55) |
| `writes` | 52 | 12- 5,725 (8.8, 67) | 101 | 15+ 6,831; 19- 6,683 (46, 116); 23- 6,508 (40, 79) |
| without those compactions | 51 | 12- 6,317 (8.7, 68) | 86 | 15+ 6,607; 19- 7,454 (14, 49); 23- 7,236 (19, 62) |
| and 12 sublevels in place of 6 (kept) | 48 | 12- 6,191 (8.6, 67) | 88 | 15+ 7,950; 19- 7,189 (32, 70); 23- 7,401 (47, 97) |

More sublevels also postpone work, which flatters a short slot. The preload spans many compactions, and its 15% is the better evidence for that change. The p99 of lists did not rise in `small`.
The price is that tombstones stay until an ordinary compaction, and that a read searches more tables. An index larger than memory was not timed again.
A higher threshold of density was rejected on paper: a hot key's flush consists almost wholly of tombstones.

**A mass deletion.** `delete-keys.py` deletes 1 million keys in bulk and waits 20 s. One run of each variant, side by side on a very busy machine:

| | deletion, s | control CPU s | tables of 5 replicas, MiB: before, after | first list, ms | second |
|---|--:|--:|---|--:|--:|
| with those compactions | 63 | 123 | 490, 46 | 39 | 9 |
| without (kept) | 56 | 77 | 494, 429 | 189 | 7 |

So an idle group keeps the space of deleted keys until later writes fill level 0. A store of up to 1 GiB is now compacted whole after a flush that leaves a third of its records as tombstones, so each tombstone pays for three records.
In one later pair on a very busy machine, the deletion then cost 80 CPU-seconds against 75, left 40 MiB against 426, and the first list took 14 ms against 133.

Overwrites mixed with new keys stay below that third. A larger store is left to Pebble, and keeps up to 12 sublevels of tombstones: one compaction of it would delay a shutdown for minutes and double its disk space,
and one in steps forces a flush and a rewrite of the base level for each step.

## bb661504 against 33871786

| run | preload, s | slots of 4 s | largest gateway, control and storage process, MiB | cache hits | client µs |
|---|--:|---|---|--:|--:|
| `small`, streams | 228 | 45- 17,600 (7.3, 88); 56- 22,145 (9.4, 81) | | | |
| `small`, streams, alone on the machine, later | 214 | 45+ 16,265; 56+ 20,020; 70+ **22,728**; 88- 23,306 (14, 44); 110- 24,844 (13, 46) | 1,489; 2,490; 810 | 78% | 32 |
| `small`, HTTP | 211 | 35+ 12,172; 44+ 13,588; 55+ 15,529; 68+ **16,337**; 85- 17,004 (12, 58); 107- 18,008 (16, 45) | 1,481; 2,416; 640 | 78% | 40 |
| `small`, 33871786 | 162 | 35+ 7,760; 44+ **9,655**; 55- 9,660 (11.6, 42); 68- 11,335 (14.5, 47) | 1,478; 2,153; 625 | 74% | 58 |
| `writes`, streams | 41 | 10+ 6,644; 12.5+ **7,338**; 16- 6,612 (14, 50); 20- 7,335 (15, 49) | 1,508; 1,394; 211 | 99% | 79 |
| the same with 4 threads per control node in place of 2 (not kept) | 39 | 10+ 6,383; 12.5+ **7,240**; 16- 6,525 (22, 58); 20- 7,690 (18, 55) | 1,526; 1,402; 214 | 99% | 80 |
| `writes`, 33871786 | 30 | 10- 4,416 (7.3, 71); 12.5+ 5,582; 16+ 5,764; 20+ **6,532**; 24- 6,176 (10.4, 43); 31- 6,520 (39, 88) | 1,567; 1,397; 248 | 90% | 78 |
| `mixed`, streams | 39 | 16- 6,047 (9.0, 53); 20- 6,691 (10.8, 115) | | | |
| `mixed`, 33871786 | 36 | 16+ **5,115**; 20- 5,314 (7.6, 61); 25- 5,677 (12, 369) | 1,653; 622; 235 | 93% | 113 |

3% of the gets found nothing, and 6 to 7% in `writes`. The two `mixed` clusters wrote about 28 GB to one disk just before their slots, so their tails say little.

## `mixed`, one cluster at a time

0e7fdef0 with a new profile for the compiler, against 33871786, alternately and over HTTP, with 5 s per rate from 20,000/s. The host withheld 25 to 170 CPU-seconds in runs that used 250 to 500.

| run | 33871786: at 20,000/s; 25,000/s; score | 0e7fdef0 |
|---|---|---|
| 1 | 4,344; 4,935; no rate passed | 6,411; 6,000; no rate passed |
| 2 | 4,848; 5,395; no rate passed | 6,612; 7,297; 6,612 at 20,000/s |
| 3 | 4,908; 5,736; 6,098 at 31,250/s | 6,905; 8,335; 10,766 at 39,062/s |

At equal rates, that is 1.2 to 1.6 times the operations per CPU-second, most of it from the control nodes. The scores follow the host's steal time, and are no result.

## What is left

[get-stages](get-stages.md) has since dealt with the rate of `writes`, the preload and the memory.

- In three runs of `small` beside other clusters, puts over streams had a p99 near 85 ms in the first one or two slots. In the one run alone, no write of those slots took over 44 ms.
  The shared disk is the likely cause, but a cluster under HTTP passed at the same time.
- The score of `small` at 70,000/s barely moved with the fewer compactions (22,438 and 22,728, in different conditions). Gets end it, with 3 to 4 of the 8 cores busy.
- The largest control process had 4% and 12% more memory than in 33871786 in the two pairs of `small` that are comparable, and the largest storage process 30% more in the run alone.
- **`writes` passes 12,000 to 15,000/s, where 33871786 passes 19,500,** mostly because of the p99 of gets during the burst. Three groups and more threads did not help.
- The preload is 30 to 40% slower than that of 33871786.
- A log checkpoint forces a flush of a nearly empty memtable, which adds about one sublevel in five.
- In a trace a minute after 40,000 tenants were created, the root group's apply took 20 to 35 ms twice a second, mostly for the checksum of replaced records. That may be the expiry of their request results.
