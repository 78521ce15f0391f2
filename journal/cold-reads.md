# Gets and puts that reach the disk

**Problem.** `cold` cost as much per operation as 33f4980, with a target of a third. Storage nodes had 53% of the profile, and half of that was not in any roofline.

## Roofline

Prices per KiB on a quiet host, in ns: AES-GCM 195 per pass, BLAKE3 154, CRC-32C 43, a socket send 316 and a receive 100. From `fio --direct=1`, one run of 1 s each on the shared disk:

| | 4 KiB read | 92 KiB read | 512 KiB read | 512 KiB write |
|---|--:|--:|--:|--:|
| blocking: CPU µs, MiB/s | 49, 9 | 51, 497 | 88, 1,355 | 107, 1,363 |
| asynchronous, depth 4 to 8 | 11, 179 | 20, 1,991 | 59, 3,061 | 81, 2,041 |

A get takes 2 cipher passes, a hash, 2 sends, a receive and a read: 1.4 µs per KiB. A put takes 6 passes, 4 hashes, 3 checksums, 3 sends, 4 receives and 3 writes: 3.7 µs per KiB.
A get also has 65 µs that do not depend on its size (HTTP 15, the lookup 10, a disk request 10, and half of a message each way), and a put the 125 of [roofline.md](roofline.md).

| CPU µs, computed | 1 KiB | 64 KiB | 90 KB | 4 MiB | 25 MiB |
|---|--:|--:|--:|--:|--:|
| uncached get | 66 | 155 | 190 | 5,800 | 36,000 |
| put | 130 | 360 | 450 | 15,300 | 95,000 |

`cold` is then about 190 µs per operation, at a rate that fills its batches.

## Method

One cluster on 6 cores is restarted with each build, and gets 4 s at a fixed rate with the evictions of `score.py --cold`; `cold` has 15,000 keys. Only the builds under Result had profile-guided optimization.
The host was overloaded and the disk shared: AES-GCM took 1.3 to 1.8 times its quiet time, and equal builds differed by up to 25%. So most changes were judged by their own part of a `perf` profile, in µs per operation.

## Changes

| change | gain by itself |
|---|---|
| The page cache is filled in proportion to its hits | `cold` at 5,000/s: reads through the page cache 94 to 38, direct reads 5 to 14 (one pair). Uniform 4 MiB: 2,740 to 730 for both. |
| A large upload is written while it arrives | `cold` at 5,000/s: a storage node's page faults 40, 55, 59, 76 (and once 5) to 4, 1, 2. Uniform 4 MiB puts, whose buffers were always recycled, gained nothing. |
| Both | Storage nodes 367 to 290 and 252, alternating. |
| Large files stay open between ranges | Uniform 4 MiB: opening and closing 128 to 32 in the kernel, and about 100 less in Go. |
| All segments stay open | Not measured: no test has over 256 segments per node. A disk of 900 GB has 14,000, so 98% of its reads opened a file under an exclusive lock. |
| Small bodies are read with Linux's asynchronous I/O, and admitted to the page cache by the same rule | Storage nodes, alternating: uniform 200 B to 16 KiB at 12,000/s, 83, 94, 86 to 61, 83, 62; `cold` at 6,000/s, 284, 262, 258, 261 to 253, 254, 202, 232. Uniform 64 KiB while the disk stalled: 197, 166 to 208, 227. |
| So are ranges that need no tree and no wait for the disk scheduler | Storage nodes, alternating: `cold` at 6,000/s, 245, 252, 192, 171, 173 to 203, 214, 227, 155, 156; at 9,000/s, 166, 161 to 136, 143. Uniform 4 MiB: 4,030, 5,000, 4,989 to 4,038, 3,730, 4,602. Small get p99 was higher in 5 of these 7 pairs of `cold`, and list p99, which no storage node affects, in 6. |
| A read for repair skips the `stat` of its segment | Half of a source's CPU in one profile of a repair; not measured again. |

- **Page cache.** A range entered it at its second read, whatever happened to it afterwards. With data far beyond memory, most were evicted unused, and each had cost a page allocation, its zeroing and a copy.
  This virtual machine exaggerates that, because the host must map each fresh page. Now a hit pays for two admissions, and every 32nd miss for one. The price: data that fits takes about three passes to become cached, not two (computed).
- **Uploads.** A node took one buffer for a whole body. One of 25 MiB is too rare to survive in a `sync.Pool`, so each was faulted in on the connection's reader. Slices of 512 KiB now go to the temporary file through a goroutine,
  because a reader that waited for the disk would delay the ranges that share its connection. The file gets its name only after the pin, as before.
- **Asynchronous reads** extend the path that served cached bodies. Any failure, and a read that is admitted to the page cache, goes to the blocking read, which alone may condemn a copy.

## Result

`score.py` with 4 s per rate, alternating, in operations per CPU-second at the highest passing rate. The first round is of 03cee5f, the others of e547031; both include unrelated changes.

| | 33f4980 | new | ratios |
|---|---|---|---|
| `cold` | 903 at 2,200/s; 1,159 at 2,200; 1,109 at 3,080; 1,095 at 3,080 | 1,219 at 2,200/s; 2,774 at 8,452; 2,745 at 8,452; 3,439 at 11,833 | 1.35, 2.39, 2.48, 3.14 |
| `large` | 6,736 at 19,208/s; 3,801 at 13,720; 6,904 at 19,208 | 4,883 at 7,000/s; 7,447 at 19,208; 7,562 at 13,720 | 0.72, 1.96, 1.10 |

**Both targets, 3 and 2, are missed.** The shared disk and host decide which rate passes. `large` had 100% cache hits with its 5,000 keys, so it uses none of the read path.
Its first round failed only the limit of small puts, whose [rounds](write-rounds.md) take up to 33 of their 50 ms. From 19,000/s on, it costs about as much as on 33f4980.

Profiles of 03cee5f, as gateway and storage nodes. The second row is scaled by the quiet price of AES-GCM over its price in that profile, which assumes that the host slows all code alike.

| CPU µs | uncached 64 KiB get | uncached 4 MiB get | 4 MiB put |
|---|--:|--:|--:|
| measured | 229 | 8,750 | 26,000 |
| scaled, computed | 147 | 5,850 | 16,700 |
| measured and scaled, over the roofline | 1.48, 0.95 | 1.51, 1.01 | 1.70, 1.09 |

What is left of `cold` at 6,000/s: the cipher 14%, other Go code 26%, sockets 21%, scheduling 13%, files 9%, copies in user space 6% and hashes 5%.
Creating a large body's file is 9% of a 4 MiB put here, because this ext4 has no journal and searches its recently deleted inodes.

## Not kept

`experiments/large-values/own-records.patch` applies to 608dfc7. After the TLS handshake it sends records of 64 KiB with the library's cipher, and so saves all four copies in user space.
Its second variant uses AES-CTR without a tag, as a bound for bodies that BLAKE3 verifies anyway. Operations per CPU-second, alternating; † marks a stall of the disk:

| | `crypto/tls` | own records, AES-GCM | AES-CTR |
|---|---|---|---|
| uniform 4 MiB gets at 200/s | 80, 79, 77 | 87, 45†, 92 | 91, 88, 87 |
| `cold` at 6,000/s | 1,782, 1,696, 1,793 | 1,725, 1,801, 1,808 | 2,174, 1,948, 1,789 |

That is 13% for large gets, and 1 to 9% for `cold`. It does not pay for a record layer of our own, with its rekeying and review.
Encrypting once at the gateway, and storing the ciphertext, would also save the storage node's pass: by the profile at most 13% of `cold`. It needs keys and a new format, and was not built.

A small body is checksummed on the node and hashed on the gateway. The checksum is under 1% of `cold`, and lets the node find its own damage.

**Wrong guesses.** In one build BLAKE3 was 1.7 times slower, with stalls at the boundaries of instruction cache lines. Neither six random code layouts nor eight stack offsets reproduced that, and later builds did not have it.
The 16.7 ms to the first byte of a body that 33f4980 stored ([streaming.md](streaming.md)) was not reproduced either: six such bodies took 5 to 12 ms on a busy machine, and six new ones 4 to 9.
