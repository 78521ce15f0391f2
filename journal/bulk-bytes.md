# The cost per byte

**Problem.** In 33871786 a large get makes 12 passes over its bytes (2 ciphers, 1 hash, 4 copies in user space, 3 in the kernel, 2 zeroings), and a put 35.
The target was 1.5 times the score on `mixed`, `large` and `cold`.

## Profile and roofline of 33871786

Gateway plus storage nodes, with a cache of 4 MiB, on 4 cores of a busy host. Totals are medians of 8 runs; shares are from one profile each.
The roofline is computed, without copies in user space, from these ns/KiB: AES-GCM 280, BLAKE3 180, CRC 45, a direct read 190, a send 300 and a receive 200.

| | µs | roofline | cipher | hash, CRC | user copies | zeroing | sockets | files | scheduling, other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| get 16 KiB | 152 | 93 | 5% | 5% | 7% | 4% | 22% | 7% | 49% |
| get 90 KB | 419 | 217 | 11% | 4% | 12% | 8% | 24% | 6% | 35% |
| get 1 MiB | 2,794 | 1,840 | 17% | 7% | 12% | 10% | 26% | 3% | 25% |
| get 4 MiB | 12,152 | 7,150 | 16% | 6% | 12% | 12% | 24% | 4% | 27% |
| put 16 KiB | 530 | 203 | 6% | 4% | 10% | 5% | 16% | 5% | 54% |
| put 90 KB | 1,704 | 553 | 8% | 6% | 14% | 3% | 16% | 7% | 46% |
| put 1 MiB | 10,318 | 5,110 | 15% | 9% | 15% | 5% | 17% | 5% | 35% |
| put 4 MiB | 39,342 | 20,050 | 20% | 12% | 12% | 5% | 18% | 7% | 25% |

Whole workloads before these changes (c17ac278), in percent of all servers' samples, as gateway + storage nodes; one profile each. Keys and caches were scaled down together.

| | µs | cipher | hash, CRC | user copies | kernel copies, zeroing | TCP | files | scheduling | other | control nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `mixed`, 12,000 keys, 20,000/s | 135 | 3.5 + 3.6 | 2.8 + 1.6 | 5.1 + 3.8 | 4.4 + 1.5 | 10.3 + 1.7 | 2.5 | 4.1 + 4.7 | 21.3 + 6.2 | 22.9 |
| `cold`, 3,000 keys, 5,000/s | 532 | 6.5 + 6.6 | 5.2 + 1.3 | 5.6 + 4.9 | 5.3 + 2.5 | 6.5 + 3.4 | 3.8 | 3.4 + 6.0 | 12.9 + 7.8 | 18.1 |

So all copies in user space and all scheduling of these two roles are 18 to 20%. **Without another cipher, work on the bytes cannot give more than 1.25 times.**
The wrong guess was that scheduling is a quarter to a half: that holds at the low rates of the first table, and includes flat Go code.
A first profile showed half as much again, because its binary was linked with cgo, which disables the timer slack.

## Changes

Both builds ran at once on the same 4 cores, for 3 to 5 slots of 5 s, and `bench` checked every answer. Figures are CPU time relative to the build before.
Steal time was at most 3%, except in the last two slots of `large` (9 and 14%). The generator's CPU time was equal within 3%, or lower with larger pieces.

| change | gain by itself |
|---|---|
| TLS records are sealed and opened in the socket's buffers | `mixed` 0.96, 0.97, 0.96; `cold` 0.96, 0.94, and 1.03 while only the new build was profiled. User copies on `cold`: 10.5% to 4.6%. |
| A storage node encrypts what it has read without a copy | 400 KiB gets: storage nodes 0.94, 0.95, 0.95; all servers 0.99 |
| Pieces of 1 MiB in place of 512 KiB | 4 MiB gets 0.96, 0.94, 0.92; `cold` 0.96, 0.95, 0.97, 1.00, 1.01, with the larger asynchronous reads below. A download holds 2 MiB, within the memory budget. |
| Cache shares of 30, 25 and 45% in place of 40, 40 and 20% | `large` 1.00, 0.98, 0.96, 0.96, 0.94 as the cache turned over; `mixed` 1.00, 1.01, 0.99, 0.98, 0.98, with 88% hits in place of 93% and the same p99 |

An uncached large get now makes 8 passes, and a put 26 (counted in the code).

**Records.** `crypto/tls` copies each byte into its own buffer and out of it, on both sides. `platform/tlsrecord` takes the traffic secrets after the library's handshake, and calls the library's AEAD on our buffers.
The wire format is still TLS 1.3, so nothing is negotiated, old nodes interoperate, and the tests use `crypto/tls` as the peer. Like that library, it never updates its keys.
A record's content type follows its plaintext, so a sender needs one copy unless it may overwrite the next byte for a moment. A put's three members share their source, and keep that copy.

| option | result |
|---|---|
| Records of 64 KiB of our own, with no copy | Gateway and storage nodes 0.92 on `cold` and 0.87 to 0.91 from 1 MiB, about as much as the two changes above. It is not TLS, and needs a second path during an upgrade. |
| The same with AES-GCM in 512-bit assembly (106 to 124 ns/KiB) | 0.86 on `cold`, and 0.77 to 0.79 from 1 MiB. We write no cipher. A vector GCM in Go's library would now give the difference without a change here. |
| The gateway encrypts a body once, and nodes store that | 2 more points on `cold`. No forward secrecy, and a lost secret loses everything. |
| Kernel TLS, whose GCM is vectorized | Not measured: the test kernel lacks it. |
| End a record where the source already has the content type's byte | Not built: the lengths of records would reveal plaintext. |
| `sendfile` with direct I/O; `MSG_ZEROCOPY`; `vmsplice` | A read and send of 512 KiB took 1,079 to 1,251, 719 to 756 and 313 to 319 ns/KiB, against 442 to 536. Loopback copies every `MSG_ZEROCOPY` send, and `vmsplice` never says when a buffer is free. |
| Socket buffers of 1 MiB | 0.99 to 1.02 for 400 KiB and 4 MiB gets, with more memory |
| Asynchronous reads of up to 1 MiB on a contended disk | `cold` 0.98 to 1.02 |
| Compression | Text shrinks 2.1 to 5.6 times for 1.3 to 7.4 µs/KiB, and saves no CPU time. Every workload here is incompressible. |

**Cache.** On `mixed`, 93% of the gets hit, but only 36% of the large values' bytes (simulated). [The shares](body-cache.md) had been tried when a miss had a higher fixed cost.
A simulation ran the real cache at 1 GiB with the workloads' full key counts, and charged a miss 10, 60 or 120 µs by class, and 1.9 µs per KiB:

| modelled µs of misses per operation | 40, 40, 20% | **30, 25, 45%** | 25, 15, 60% | 20, 5, 75% | the best fixed contents |
|---|--:|--:|--:|--:|--:|
| `mixed` | 26.7 | 24.2 | 24.3 | 25.6 | 17.1 |
| `large` | 99.7 | 89.9 | 84.7 | 80.9 | 54.5 |
| `large`: misses of 8 to 64 KiB per operation | 0 | 0.3% | 2.9% | 7.3% | |

Larger shares would put disk reads into the p99 of small gets. A larger frequency sketch, and admission windows from a quarter to 8 times the class, gained under 1%.
The rest of the gap is probably values that were put and never read, and the frequency that an overwritten key loses. **It is the largest remaining cost per byte.**

## Result

923097db with the new shares, against 33871786, over HTTP, so with all other changes of that time. Both ran at once at a fixed rate on an overloaded host (steal time 4 to 16%), and neither met the latency limits.
CPU time relative to 33871786; these are not scores. **The target of 1.5 times is missed.**

| | gateway | storage nodes | all servers |
|---|---|---|---|
| `mixed`, 16,000 keys, 10,000/s | 0.87, 0.98, 0.91 | 0.86, 0.93, 0.77 | 0.90, 1.03, 0.85 |
| `large`, 4,000 keys, 4,000/s | 0.90, 0.98, 0.91 | 0.81, 0.88, 0.84 | 0.90, 0.99, 0.93 |
| `cold`, 3,000 keys, 2,500/s | 0.91, 0.93, 0.90 | 0.88, 0.89, 0.81 | 0.92, 0.95, 0.87 |
| `writes`, 20,000 keys, 6,000/s | 0.98, 0.95, 0.96 | 0.78, 0.79, 0.77 | 0.95, 0.96, 0.97 |

After three preloads of `cold`, the six storage nodes had 724, 584 and 772 MiB, against 548, 611 and 750. On `large` they had 577 against 522 (one preload).

## Round trips

A download had two pieces in flight, so 5 MiB took 6.0 round trips of 50 ms. Its window now grows to 8 MiB if two consecutive pieces take 5 ms or more, and arrive within an eighth of that.
A rule on latency alone would also deepen the queues of an overloaded node. The kernel's minimum round trip ignores a longer route for minutes.

With 512 KiB pieces, and connections that were opened at a distance, that took 4.4 round trips against 7.3 (one run of 12 gets each). `requests_take_extra_round_trips` **still fails** with 5.9 to 6.3:
it adds the delay to open connections, whose TCP windows then stay near 1 MiB. Fetching from all three members would triple that, and the traffic between domains; it was not built.

A put from 16 KiB on still asks for a duplicate first, which takes one round trip, or two from 1 MiB. A short timeout would end deduplication under load, and the gateway's latencies
of control nodes are not updated while it only puts. Neither was built.
