# CPU of large puts and of gets that miss the cache

**Problem.** A 4 MiB put did 1.3 times SeaweedFS's operations per CPU-second, with a target of 2, and uniform gets of 64 KiB and 4 MiB did not lead their peers.
All three improved, and **all three targets are still missed**.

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
