# Writing and reading segments

## Problem

Every put is written on three nodes, and the score is operations per CPU-second. An fsync costs 100 to 200 µs of CPU, and growing the page cache on the
test VM costs up to 4.5 µs per KiB. Bypassing the page cache makes the first read of each body a disk read.

## Options measured

`go run ./experiments/appendmodes`: one writer, `fdatasync` after each batch. 32 vCPUs (AMD EPYC), virtio disk, ext4 without a journal.
CPU µs per commit, median (range) of three alternating runs.

| Mode | 1 × 1 KiB | 16 × 1 KiB | 1 × 64 KiB | 8 × 64 KiB | 1 × 4 MiB |
|---|--:|--:|--:|--:|--:|
| buffered | 163 (163–208) | 243 (233–282) | 283 (261–285) | 502 (455–2,784) | 2,948 (2,852–18,977) |
| buffered, `pwritev` | 226 (203–229) | 225 (216–238) | 300 (277–330) | 553 (421–2,801) | 3,465 (2,134–18,165) |
| buffered, `FADV_DONTNEED` | 212 (191–258) | 213 (203–274) | 262 (254–315) | 392 (388–409) | 3,205 (2,569–3,933) |
| buffered, zeros ahead | 102 (84–108) | 101 (91–104) | 144 (132–193) | 2,640 (372–2,709) | as buffered |
| buffered, recycled file | 116 (107–153) | 110 (92–114) | 140 (115–172) | 181 (171–229) | 1,531 (1,337–1,595) |
| `O_DIRECT` | 132 (111–147) | 188 (174–221) | 278 (226–346) | 203 (193–278) | 1,052 (1,023–1,366) |
| `O_DIRECT`, zeros ahead | 80 (79–112) | 111 (76–131) | 129 (118–134) | 263 (244–293) | as `O_DIRECT` |
| the same with `O_DSYNC` | 99 (83–119) | 84 (83–101) | 179 (148–183) | 292 (280–330) | 1,032 (861–1,297) |
| `O_DIRECT`, recycled file | 86 (71–114) | 82 (79–89) | 106 (103–110) | 192 (192–195) | 1,014 (641–1,118) |

"Zeros ahead" includes the cost of writing 1 MiB of zeros whenever the file runs out. The recycled buffered file was still in the page cache, which flatters it.

| First read, CPU µs | 1 KiB | 64 KiB | 4 MiB |
|---|--:|--:|--:|
| buffered, cached | 2 | 7 | 360 |
| buffered, not cached | 45 | 106 | 3,000 |
| `O_DIRECT` | 45 | 62 | 300 |

## Choice

- **Zeros ahead of writes under 256 KiB.** By itself this saves 40 to 55% of a small commit, because the fsync then writes no inode. It loses at 512 KiB.
  It is close to recycling, works from the first segment on, and leaves no old records to tell from new ones. The step is a quarter of the file, from 64 KiB to 1 MiB.
- **`O_DIRECT` when the records of a write average 8 KiB or more, and for compaction.** By itself it saves 60% from 512 KiB on and removes the sixfold outliers.
  Smaller records go through the page cache: their commits cost the same either way, and a read costs 2 µs instead of 45.
  The threshold was reasoned, not swept: it assumes that one copy in three is read soon.
- **`O_DIRECT` reads from 32 KiB**, and always for the scrubber and compaction.
- **One copy into an aligned buffer.** `pwritev` gained nothing. A large body is written straight from the caller's buffer if that is aligned.
- **Each write repeats the last partial block.** Padding each commit would waste 2 KiB on average (reasoned). It relies on a torn write leaving each
  sector old or new, as page cache writeback does.
- **The first caller commits for its group**, so a lone put has no goroutine handoff. Pacing by itself took 4 puts per millisecond from 2.0 to 7.9 bodies per
  commit and from 107 to 70 (68–78) µs per put (`BenchmarkPacedPuts`). About 40% of the rest is the Go scheduler waking threads, so callers should pass batches.

Wrong guesses: that `O_DIRECT` would be the main gain for small commits (extending the file is the cost, in both modes), and that `O_DSYNC` would gain by
saving a system call (no difference beyond noise).

## Result

`go test ./internal/storage/segment -run '^$' -bench PutAndRead -benchtime 300x -count 3`, CPU µs per body, hashing excluded:

| Batch | Put | First read |
|---|--:|--:|
| 1 × 1 KiB | 72 (69–79) | 2.7 |
| 16 × 1 KiB | 9.5 (9.3–12.2) | 2.2 |
| 256 × 1 KiB | 3.2 (2.7–3.3) | 2.0 |
| 1 × 64 KiB | 158 (144–171) | 48 |
| 8 × 64 KiB | 31 (31–34) | 51 |
| 1 × 1 MiB | 355 (304–369) | 251 |
| 1 × 4 MiB, own file | 1,377 (1,372–1,528) | 594 |

These are within about 1.3 times the bare system calls above. A journaling filesystem was not measured.

## One small store per commit

On 600 storage nodes each got about 100 unbatched stores per second. A third of its CPU went to the runtime's monitor thread and to processor handoffs around the blocked `fdatasync`.
Local cluster: 60 storage nodes with `GOMAXPROCS=1` on 6 cores, 2,000 puts/s of 2 KiB, alternating runs of 3 s. CPU µs per store from `schedstat`, median (range).
The kernel workers of those cores are counted, because they run an asynchronous sync and the process's own CPU time omits them.

| Change | Runs | Processes | With kernel workers | Verdict |
|---|--:|--:|--:|---|
| None | 4 | 347 (320–355) | 354 (327–364) | |
| `IOCB_CMD_FDSYNC` through `aio` | 4 | 206 (165–214) | 299 (240–330) | Chosen |
| Up to 4 idle handler goroutines, reused | 4 | 342 (317–343) | 348 (326–353) | Within noise |
| Both | 4 | 191 (168–201) | 296 (263–310) | No further gain |
| None, second series | 7 | 371 (273–410) | 373 (274–417) | |
| The chosen change, second series | 7 | 204 (181–236) | 298 (267–339) | |

So **the gain is 15 to 20%**, not the 40 to 45% that the processes show. Put latency varied more between runs than between builds.
On 6 nodes at 10,000 puts/s, where commits are batched, a store went from 15–17 to 13–16 µs with the workers, and the CPU time of all processes did not change.
Unexplained: there the cores' non-idle time in `/proc/stat` rose from 42–57 to 59–72 µs per store. For the old build that counter was at times below the processes' own CPU time.

Not built: one asynchronous write with `RWF_DSYNC` needs `O_DIRECT`, which makes first reads cost 45 µs, and its submission can block on block allocation.
An `fstat` of the open segment would miss a renamed or unmounted directory, so the check still uses the path.

### On separate machines

60 storage nodes on 6 machines, `small` at 32,000/s from 5 gateways with synchronized clocks; three alternating runs of 7 s (`experiments/small-puts/lone-stores.patch`, against d813c1e). The kernel workers also run the network's tunnel.

| Change | Processes, µs per request | Kernel workers | Put p99, ms | Verdict |
|---|---|---|---|---|
| None | 42.5, 40.6, 43.1 | 25.4, 25.6, 26.2 | 52, 48, 49 | |
| A small store waits until 4 ms into its write round, for those of other gateways | 44.5, 41.7, 44.2 | 23.8, 22.9, 23.8 | 55, 54, 60 | The timer costs what the syncs save. |
| Raw `stat` and `pwrite`, which do not wake the monitor thread | 36.5, 35.9, 37.9 | 25.1, 25.1, 26.8 | 51, 49, 50 | 8% is not worth a process that stalls with its disk. |
