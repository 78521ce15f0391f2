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

## The tail ends the score

Nodes [no longer use the page cache](page-cache.md), which replaces the admission rules above. `score.py` with full key counts on 8 quiet cores, one round at 51474de:

| | 33f4980 | new | score | rate | target |
|---|---|---|--:|--:|---|
| `cold` | 1,096 at 4,312/s | 2,363 at 8,452/s | 2.2x | 2.0x | 3x: **missed** |
| `large` | 2,384 at 13,720/s | 3,173 at 13,720/s | 1.3x | 1.0x | 2x: **missed** |

Profiles in µs per operation, on 6 cores of busy hosts. `large` had 15,000 keys, a cache of 256 MiB and a processor without AVX-512.

| | gateway | storage | control | of the first two: cipher | BLAKE3 | copies in user space | socket sends |
|---|--:|--:|--:|--:|--:|--:|--:|
| `cold` at 8,000/s | 261 | 187 | 103 | 40 | 21 | 54 | 93 |
| `large` at 13,720/s | 170 | 106 | 52 | 44 | 28 | 23 | 73 |

`large` hits the cache with 91% of its gets but few of its bytes, and 33f4980 encrypts, hashes and sends those equally often. These four columns alone are 168 µs, and twice the old score allows 210.
For `cold`, the control nodes' cost hardly depends on the rate, so a higher passing rate would give the rest. The p99 of small gets fails first, with 40% of the cores idle.

`experiments/large-values/cold-tail-switches.patch` applies to 9cd9de3. One cluster ran `cold` with 8,000 keys at 8,452/s on a separate machine, and changed its variant every 5 s:

| variant | operations per CPU-second | small get p99, ms |
|---|---|---|
| unchanged | 2,144, 2,430, 2,269, 2,317 | 27, 14, 13, 15 |
| a long transfer runs the event loop if that is late | 2,086, 2,254, 2,326, 2,146 | 36, 14, 37, 24 |
| twice the disk window and slice | 2,392, 2,401, 2,407, 2,415 | 16, 14, 14, 16 |
| no preference for the gateway's domain | 2,414, 2,423, 2,479, 2,456 | 17, 13, 12, 17 |
| the gateway caches nothing above 64 KiB | 2,453, 2,495, 2,404, 2,415 | 16, 16, 19, 17 |
| puts above 64 KiB skip the rounds | 2,372, 2,528, 2,387, 2,494 | 15, 14, 11, 21 |

The first two variants followed the preload in half of their runs, which probably explains their lower figures. None meets the limit, and none was kept.
**Wrong guess:** that transfers occupy every processor, so that the runtime notices the loop's tick too late.

**Small requests beside 25 MiB transfers** do not keep their limits to 85% of saturation: in the quiet round `large` failed at 19,208/s, and on 6 cores of a busy machine with a shared disk already at 7,000/s of about 21,000.

### Single sizes

Gateway and storage CPU in µs, alternating, on busy hosts. AES-GCM took 323 ns per KiB on the first row's machine, 1.65 times its price in the roofline.

| | 33f4980 | new | over the roofline (target 1.25) |
|---|---|---|--:|
| uncached 64 KiB get at 12,000/s | 354, 379, 378 | 271, 296, 310 | 1.9 |
| uncached 4 MiB get at 200/s | 12,300, 11,900, 12,600 | 14,600, 11,700, 11,400 | 2.0 |

The slices of 512 KiB had made a 4 MiB put more expensive than on 33f4980, which the first table missed. The cipher and the hash were equal, and system calls and context switches were not.
A slice now has up to 4 MiB while no small request uses the disk. Operations per CPU-second of all roles, with 8 clients:

| 33f4980 | slices of 512 KiB | 2 MiB | 4 MiB (kept) |
|---|---|---|---|
| 31.9, 32.7 | 23.6, 24.0, 26.7, 24.4, 27.6 | 33.8, 29.9 | 34.7, 34.5 |

That is still 1.9 times the roofline. A series on an overloaded separate machine gave 4 to 22 for all three, and decided nothing.
A cached 4 MiB get had not regressed: 458 and 406 on 33f4980, and 676 and 467 now. Without `TCP_NOTSENT_LOWAT` it did 365 and 443.
