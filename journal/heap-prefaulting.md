# The first touch of the heap

**Problem.** Get p99 was about 10 ms at 4,000 requests/s, with one core of six in use. That ended the score of `writes`, and the fair share took it for congestion and held every flood at its minimum.

**Cause.** A log of slow loop cycles and calls showed single threads of the gateway and the control nodes that stalled for 7 to 12 ms. A scheduler trace had only 15 waits above 4 ms in 29,000, so they were running.
The profiles had 2.5 to 12% in the kernel's clearing of huge pages. On this virtual machine, populating 2 MiB took 5.3 ms at the median as a huge page (0.26 ms at the tenth percentile), and 0.8 ms as small pages.
The guest returns large free blocks to its host, so the host probably has to supply most huge pages first. A heap grows for minutes after a start, and again with each flood.

**Options.** Get p99 in ms, in alternating runs with the servers on 5 cores of a separate machine:

| | `writes` at 10,000/s | its operations per CPU-second | `mixed` at 4,000/s beside a flood of 1 KiB puts | that flood's rate |
|---|---|---|---|---|
| Huge pages on demand, as before | 16.8, 13.8, 31.4 | 6,315, 6,330, 5,852 | 8.0, 9.7 | 4,159, 3,365 |
| No huge pages | 6.7, 13.8, 12.0 | 5,564, 5,135, 5,233 | 9.0, 9.9 | 6,075, 6,369 |
| A goroutine populates them ahead of the heap (chosen) | 6.7, 6.8, 6.5 | 5,943, 6,448, 6,441 | 6.7, 7.7 | 8,631, 6,703 |

Populating the whole heap at the start was not built: it would take 2 GiB per idle process.

**Cost and limits.** Each gateway and control node has 16 to 64 MiB more resident. The CPU time of the faults remains: 3% of `writes` in the control nodes, and 12% of a short run of 64 KiB puts.
The runtime does not report where its heap ends, so the goroutine infers that from its size. A heap that grows by over 400 MB/s, or reuses a returned page below its end, still faults.
