# Scheduling a storage node's disk

**Problem.** A disk serves requests roughly in order. A 25 MiB body was one write, which [takes 24 ms](streaming.md#roofline-and-speed), and the number of
such writes was not limited. A repair batch went through one group commit, so small puts waited for all of it. A small get has 10 ms.

The options were reasoned, and only the last was built.

| option | verdict |
|---|---|
| `ioprio_set` | It applies to threads, not goroutines, and the `none` scheduler of NVMe disks ignores it. |
| Strict priority, with small requests in the queue too | A write in progress still blocks them, and each would take a lock. |
| Rate limits alone, as repair has | They bound the mean, not the burst. They remain, for the network and the CPU. |
| **Chosen:** small requests never wait, and the rest moves in slices of 512 KiB through a window of 1 MiB | fio read 512 KiB in 0.8 ms, so about 2 ms of work is ahead of a small request (computed). |

- The window is the minimum share of the lower classes. Tenants' transfers and background work divide it three to one, and either gets all of it when alone.
- After 64 MiB without a small request, slices and window are 16 times larger. Counting bytes needs no clock, so the simulation stays deterministic.
- The comparison of a duplicate never waits, or its latency would show what another tenant stores.

**Measurement.** `cold` with 9,000 keys at 2,500 requests/s on 6 cores and a shared disk. One cluster was restarted with each build, in this order, for one run of 3 s.
The last three had no profile-guided optimization. The run before the scheduler also had the most disk writes, so this is weak evidence of a gain.

| | operations per CPU-second | small get p99, ms | small put p99, ms | cache hits |
|---|--:|--:|--:|--:|
| 33f4980 | 849 | 7.8 | 21 | 32% |
| before the scheduler | 775 | 14.9 | 42 | 32% |
| with it | 782 | 8.6 | 18 | 31% |
| and unrelated changes | 749 | 9.8 | 26 | 32% |
| and the [cache share of small bodies](streaming.md) (7360f47) | 860 | 9.0 | 27 | 50% |

**Not measured.** Latency near saturation, and the cost of one fsync per slice of a repair.
Processes that share a disk each have a window. Without direct I/O, the fsync of a large file is not sliced.
