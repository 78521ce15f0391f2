# CPU of large puts and of gets that miss the cache

**Problem.** A 4 MiB put did 1.3 times SeaweedFS's operations per CPU-second, with a target of 2, and uniform gets of 64 KiB and 4 MiB did not lead their peers.
All three improved in a first series of changes, and still missed their targets. [A second series](#second-series) follows it.

The hosts' speed varies by 15% between runs, which is more than most single changes gain. So a change was also judged by its `perf` samples per 100 samples of AES-GCM,
whose work per transferred byte is constant. That unit hid the largest defect, the hedges below, because they repeat the AES too. Figures are operations per server CPU-second unless marked.

## Changes

| change | gain by itself |
|---|---|
| Hedge delay from the latency of the fetch's own lane | Uniform 256 KiB: 661 to 1,392, and 22,357 hedges for 13,163 misses to 569 for 23,089. Uniform 4 MiB: 60 to 111. One pair on an overloaded machine, which exaggerates it. |
| Hash and checksum each 128 KiB as it arrives | Storage nodes, 4 MiB puts, per 100 AES: BLAKE3 40-42 to 27-32, CRC 23-32 to 13-16 (4 pairs), about 7% of a put. Gateway: 11-13 to 9-12. None for 4 MiB gets. |
| Huge pages for pooled buffers from 1 MiB | Storage nodes' kernel samples for 4 MiB puts: 128 to 85 and 84 (2 pairs). With the whole heap in huge pages, faults per put fell from 50-63 to 1. |
| Recycled fetch buffers, and admission at the second miss | Uniform 64 KiB: 3,831, 3,761, 3,319 to 3,973, 3,803, 3,455. At 4 MiB it was lost in the noise of the hedges. |
| `cachestat` before a direct read | Storage nodes' kernel samples for uniform 64 KiB: 241 and 272 to 200 and 248. Weak evidence. |

- **Hedges.** Only fetches up to 64 KiB were timed. Larger ones were hedged after 3 ms and their size at 32 MB/s, which ordinary queueing exceeds, and each hedge added to the queue.
  The price: under load, a paused node now delays a large get by 4 times the mean latency, at most 1 s, and the same time for its size.
- **Hashing on arrival** runs on the connection's reader, so one connection decrypts and hashes on one core.
- **Admission.** A full cache copies a body above 8 KiB only if less than the cache's size was missed since its previous miss. With keys for 5 times the cache, that admits 20 to 27% of the misses.
  Hit rates without and with it: uniform 20.2 and 20.5%, Zipf 0.7 50.6 and 52.8%, Zipf 0.99 75.9 and 75.8%. A value that is read exactly twice now misses twice.
  The same experiment first showed 70% hits for uniform keys: the cache library evicted on a goroutine that was starved, and held several times its limit. It now evicts inline.
- **Recycling makes the end of an operation matter for correctness.** Short responses closed their operation before they were written, so a short range of a fetched body would have been
  sent from a recycled buffer. Builds with the race detector erase each recycled buffer, and a test covers that range.

## Not kept

`experiments/large-values/switches.patch` applies to 2840615. There, 4 MiB puts gave 26.9, 26.1 and 24.3 with no switch.

| option | result |
|---|---|
| `SO_RCVLOWAT` of 1 MiB inside large attachments | 26.9, 27.4, 23.9: no gain on loopback |
| Pooled upload buffers | 23.3, 24.1, 23.5; zeroing is 1% of the gateway |
| Cubic in place of the machine's BBR | 25.9, 27.6, 25.6; the gateway's system time fell by 0.7 to 1.0 ms per put. Left to `net.ipv4.tcp_congestion_control`, because the right choice depends on the network. |
| No checksum on reads for a gateway, which verifies the hash anyway | The checksum is 2 to 4% of a miss. It stays, because it lets the node find and drop its own damaged copy. |
| 128 KiB or 1 MiB below TLS, a 512 KiB send buffer, `TCP_NOTSENT_LOWAT`, 3 ms of timer slack | No difference beyond the noise of a busy machine; not repeated on a quiet one |

Wrong guesses: that thread wakeups were a fifth of a put (that profile came from an overloaded machine), and that the runtime's monitor thread was 11 to 17% of a storage node.
That was `perf record -p` on a build with cgo, which has no timer slack; `perf record -C` on a build without cgo shows 1 to 3%.
Go's TLS 1.3 already picks AES-128-GCM, and `body.Sum` already avoided the BLAKE3 library's goroutines.

## Result

4 MiB puts on a quiet machine with 8 server cores, three alternating runs of 3 s:

| 2840615 | 35b7dff | SeaweedFS | ratio by round |
|---|---|---|---|
| 24.2, 24.6, 22.9 | 29.8, 25.5, 29.1 | 12.9, 16.4, 17.4 | 2.3, 1.6, 1.7 |

The other rows ran on 5 server cores of a busy machine, alternating, without profile-guided optimization. Uniform gets used the peers' generator with a Zipf exponent of 0
for every system, a 128 MiB cache and 640 MiB of values. "After" includes the unrelated changes between the two commits.

| | before, 4c84a2e | after, 35b7dff | peer | ratio of medians |
|---|---|---|---|--:|
| uniform 64 KiB | 4,734, 4,191, 4,434 | 5,132, 4,465, 4,359 | etcd 5,294, 5,503, 4,798 | 0.84 |
| uniform 256 KiB | 608, 699, 620 | 1,432, 1,347, 1,555 | | |
| uniform 4 MiB | 104, 99, 89 | 121, 125, 122 | SeaweedFS 143, 139, 115 | 0.88 |
| put, 64 KiB | 1,099, 1,089 | 1,169, 973 | | |
| put, 256 KiB | 310, 363 | 369, 379 | | |
| put, 1 MiB | 87, 106 | 105, 131 | | |
| put, 25 MiB | 4.0, 5.3 | 4.6, 6.1 | | |

The earlier ratios of 0.92 and 0.98 compared different generators and distributions, and flattered certkv.

The `uniform-64k` and `uniform-4m` rows of `scripts/measure/compare-peers.sh` use the default cache and 5 GiB. At 35b7dff, with 8 server cores and 3 s per measurement:

| | 64 KiB | etcd | 4 MiB | SeaweedFS |
|---|--:|--:|--:|--:|
| alone on a quiet machine, one run each | 3,688 | 692 | 110 | 140 |
| its warm-up, s | 25 | 4 | 10 | 10 |
| two clusters at a time on one disk, 12 s of warm-up | 1,692 | 3,003 | 85, 120 | 116 |

etcd's 692 is no evidence of a lead: its warm-up was cut short to save time, and the cause was not investigated. certkv's 1,692 came at only 5,000 gets/s, while another cluster
wrote to the disk, so it probably still read most bodies from there. The peers write through the page cache; certkv needs two reads of a body before it is cached.

## What remains

CPU of the gateway and the storage nodes, from two profiles each at 35b7dff. A uniform get includes 20% hits.

| | 4 MiB put, ms | uniform 4 MiB get, ms | uniform 64 KiB get, µs |
|---|--:|--:|--:|
| AES-GCM, seal and open | 8.0 | 2.0 | 37 |
| BLAKE3 | 3.1 | 0.6 | 11 |
| CRC | 1.1 | 0.4 | 4 |
| copies in user space, mostly in and around `crypto/tls` | 3.1 | 0.7 | 23 |
| kernel: sockets, files, scheduling and the profiler's own interrupts | 14.9 | 5.0 | 112 |
| other Go code | 2.8 | 0.6 | 53 |
| total | 33 | 9.3 | 240 |

Twice SeaweedFS's rate allows 26 to 30 ms for a put. The first four rows take 15 ms, and the socket calls for four transfers took another 7 ms on the quiet machine.
The control nodes add about 1 ms. Go's AES-GCM uses no vector AES instructions, and this kernel has no TLS offload and zeroes every socket page.
For a get, AES and the hashes alone exceed the gap to either peer, and neither peer uses TLS. At 64 KiB, a miss also still costs a goroutine and an HTTP server loop of its own; that was not attempted.

## Second series

Two clusters ran at the same time on 4 server cores each, and swapped cores after each of 4 rounds of 2 to 2.5 s. Uniform gets read 480 MiB through a cache of 96 MiB.
Figures are ratios of operations per CPU-second, with and without a change. Two equal clusters gave 0.94 to 0.95 for puts and 0.89 to 1.09 for 64 KiB gets, so **less than 5% is noise**.
Puts ran on a slow disk, at 8 to 55 a second, which exaggerates every cost that grows with time. † marks a busy machine.

| change | 4 MiB put | uniform 4 MiB get | uniform 64 KiB get | 1 KiB |
|---|---|---|---|---|
| No BBR between near nodes | 1.07, 1.06, 1.11, 1.18; 1.13, 1.22, 1.09, 1.21† | 1.11, 1.07, 1.16, 1.11 | | |
| The same for near clients too | | a further 1.12, 1.01, 1.06, 1.05 | both: 1.03, 1.06, 1.10, 1.19 | both, put: 0.95, 0.98, 1.07, 1.04 |
| Streaming from the page cache | | 1.12, 1.03, 1.15, 1.11; 1.24, 1.09, 1.07, 1.16† | 1.06, 1.05, 0.99, 1.06 | with both above, get: 0.94, 1.14, 1.13, 1.05 |
| Cached reads as raw system calls† | | | 1.02, 1.11, 1.07, 1.11 | uniform get: 1.04, 1.16, 0.92, 1.17 |
| No hedge behind unread responses†, 8 cores, one cluster after the other | | 1% of the misses were hedged before | hedges 12-19% to 0.7-1.4% of the misses; 3,294, 3,407 to 3,642, 4,009 | |

- **BBR** is this machine's default. Without the `fq` queueing discipline it arms a timer for each segment, and in a virtual machine each costs an exit and an interrupt. `perf` showed that only as
  `_raw_spin_unlock_irqrestore` under `tcp_write_xmit` and as softirqs. The first series saw a small part of the gain and left the choice to the operator. Now a connection keeps BBR if its handshake took 1 ms or more.
  Changing the algorithm after the handshake does not stop the timers, so every socket starts without BBR. **A system whose default is Cubic gains nothing, and the peers would gain from Cubic too.**
  Only loopback was measured. On a congested switch, Cubic keeps longer queues than BBR.
- **Streaming.** A node read a whole body into a buffer, checksummed it and encrypted it, so a large one came from memory three times. The connection's writer now reads 128 KiB and encrypts it.
  That needs a body that is wholly in the page cache, so that the writer does not wait for the disk. The response has begun before a checksum could be known, so there is none; the gateway verifies the hash as before.
  The first series kept the checksum so that a node finds its own damage. It still does on every read from the disk and for repair, and for a minute after a `VerifyBody`, which a gateway sends on a mismatch.
  `VerifyBody` alone would not do: it reads the disk, and would never find a damaged page in memory.
- **Raw system calls.** Each `pread` or `cachestat` of an idle node woke the runtime's monitor thread, which fell from 5.5% to 0.9% of all CPU at 64 KiB and from 4.5% to 0.2% at 1 KiB.
  The first version, which the 64 KiB figures are from, relied on `RWF_NOWAIT` alone. That still starts a read for a missing page and updates the access time, both of which can block, and a raw call that blocks stops the
  whole node at its next garbage collection. So `cachestat` comes first, and files have `O_NOATIME`. A page that is evicted between the two can still start one read.
- **Hedges, again.** The node in the gateway's own domain serves half of the misses, through one connection. When the gateway is saturated, that connection's backlog exceeds 4 times the mean latency. The gateway now
  asks the kernel whether the socket has unread bytes, and if so waits for up to 3 more delays. A paused or slow node leaves the socket empty, and is hedged as before. On 4 cores only 1.4 to 2.7% were hedged, so the paired runs hid this.

`experiments/large-values/socket-and-runtime-switches.patch` applies to f3614aa, and has all of these but the first.

| not kept | 4 MiB put | uniform get |
|---|---|---|
| `SO_RCVLOWAT` of 512 KiB, without BBR† | 1.04, 1.03, 0.95, 1.02 | |
| Socket buffers of 256 KiB | 0.94, 0.90, 0.91, 0.96 | 4 MiB: 1.00, 1.04, 0.84, 1.05 |
| `TCP_NOTSENT_LOWAT` of 128 KiB | | 4 MiB: 1.12, 1.07, 0.95, 1.00 |
| 128 KiB below TLS | 1.02, 1.01, 1.05, 0.98 | |
| 1 MiB below TLS | 0.99, 1.00, 1.08, 1.06 | |
| Readahead for large files, in the hope of large folios | | 4 MiB: 1.00, 1.03, 1.01, 0.95; the page lookups stayed at 2.3% |
| A yield after each fetched body, so that it is sent while in the CPU's cache | | 64 KiB: 0.72, 0.74, 0.70, 0.71 |
| A response buffer of 4 KiB, which saves a copy and adds a system call | | 64 KiB: 1.01, 1.07, 0.98, 0.99 |
| Growing a handler's stack in one step | | 64 KiB: 0.98, 1.02, 1.00, 1.04 |
| Fetch batches every 2 ms | | 64 KiB: 1.01, 0.95, 1.06, 1.10 |
| No admission to a full cache, as a bound for any stricter rule | | 64 KiB: 1.03, 1.00, 1.22, 1.08; the copies are 1.5% of the profile |
| 1 ms of timer slack | 0.95, 1.01, 0.96, 0.98 | |
| 3 ms of timer slack | 1.17, 1.10, 1.06, 1.15 at 15 puts/s; 1.00, 1.08, 1.20, 1.22† | 64 KiB: 0.95, 1.10, 1.09, 1.06 |

The longer slack is a real gain, and the first series was wrong to dismiss the monitor thread: it polls while a thread waits for the disk, and is 4 to 6% of a put at 100 puts/s. But the same thread frees a processor
that is blocked in an fsync, and the slack also delays the pacing of commits, so small requests would pay for it. That cost was reasoned, not measured.

Not built then, with their bounds from the profile: fetching a body before its HTTP handler starts ([built later](uncached-gets.md); about 6% of a 64 KiB miss, but admission, the memory budget and conditional requests would all need a second path),
and `mmap` in place of `pread` (about 2%, and a disk error would become a signal).

### Against the peers

These runs alternated on 8 server cores of a busy machine, for 2 or 3 s each, and uniform gets read 640 MiB through a cache of 128 MiB. They show about parity for both large gets, and no lead.
[docs/performance.md](../docs/performance.md) has the current figures.

| | with BBR avoided and streaming | and the hedge change | and raw reads (fdd1770) | before, 34db638, one run |
|---|---|---|---|--:|
| 4 MiB put; SeaweedFS | 24.4, 24.0; 11.2, 11.3 | | | |
| uniform 64 KiB; etcd | 3,518, 3,566; 3,759, 3,845 | 3,834, 3,411; 4,071, 4,259 | 4,218, 5,052; 4,378, 4,899 | 3,614 |
| uniform 4 MiB; SeaweedFS | 113; 120 | 109, 112; 120, 115 | 120, 137; 130, 135 | 101 |
| uniform 1 KiB, 320 MiB through 64 MiB; Garage with 4,000 keys | | 8,835; 4,175 | | |

The hedge change removes the repeated fetches, but these runs do not show that as a gain.

Before the raw reads, a uniform 4 MiB get was 22% AES-GCM, 6% BLAKE3, 30% socket sends, 6% socket receives, 9% page cache reads and 7% copies in user space. At 64 KiB, AES-GCM was 14%,
BLAKE3 4%, copies and system calls about 40%, and the rest was spread over scheduling, HTTP and lookups. Neither peer encrypts, or verifies a hash.
