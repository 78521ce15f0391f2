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

**Not measured.** The tests use a model disk in virtual time. The effect on a cluster's latency, and the cost of more system calls and of one fsync per slice of a repair, are unknown.
Processes that share a disk each have a window. Without direct I/O, the fsync of a large file is not sliced.
