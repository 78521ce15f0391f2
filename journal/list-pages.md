# List pages

**Problem.** A page of 1,000 keys cost about 1,000 µs over all roles, and 16 ms behind a million deleted keys. The target is 400 µs in both cases.
On the control node 44% was Pebble's merging iterator and the copies out of it, and 20% the encoding of the response. The gateway decoded each head, and appended each entry to a body that regrew.
Each page also took a round of Raft heartbeats and a worker, and shared its connection with the lookups.

## Options

| option | outcome |
|---|---|
| Compact a span after a scan that met many tombstones | Not built. It leaves the merge over memtables, and old versions of busy keys. |
| Cache finished pages | Not built. One write voids a page, and the cursors of two scans differ. |
| An ordered cache of packed entries that each write updates | Chosen (`listcache`). An empty span is cached too, which hides tombstones. |
| Send the list in parallel with the term checks | Not built. It saves one message on an idle gateway and none on a busy one, but needs a second kind of read round. |
| Prefix-compressed entries | Not built. It would halve the 122 KB between the nodes; the extrapolated gain is 60 µs, less the decoding. |

The cache holds runs of 4 KiB in a B-tree, up to half the size of the head caches, in addition to the control node's `--cache`. A scan registers before it opens its snapshot, and replays the writes that it has missed.
On `dominant` the updates take 1.5% of the control nodes' time.

## Measurements

Servers on 6 cores of a busy virtual machine. 32 connections request pages of 189 KB from 50,000 keys, and discard the bodies. CPU in µs per page; runs of a row's two builds alternate.

| change | before | after | control node alone |
|---|---|---|---|
| Cache, packed entries, confirmed term, pooled page, own connection (one run) | 1,088 | 716 | 530, then 225 |
| Hex and escapes by words, and the limit on calls (one run) | 716 | 662 | the gateway: 490, then 413 |
| Both rows above | 878, 1,165, 908 | 748, 703, 695 | 411 to 621, then 267 to 279 |
| Recycled buffers for large frame batches | 837, 736, 650 | 620, 616, 495 | 213 to 339, then 129 to 191 |
| Behind a million keys that were just deleted (one run, without the row above) | 15,862 | 925 | 14,677, then 395 |

The parts of the first row were not measured separately. The first page behind the deleted keys takes 56 ms in both builds, because Pebble cannot stop within a series of tombstones.
A page of a span that is not cached still pays for the scan, and for the fill; that was not measured. Neither was a page behind a million expired keys, which takes 50 calls once.

**The target is missed.** Of 660 µs, wakeups and the kernel's locks take about 160, TLS 60, copies in user space 75 and JSON 100; most of the rest is the sockets.
The gateway still allocates each response frame. At 500 pages per second a page cost 1,600 µs on the same machine, mostly in the wakeups of its four calls.

In `dominant`, lists now take about 10% of the control nodes' time. The gateway's JSON for them takes 7% of its time.

## Scheduling

- An uncached scan takes turns of 1,024 heads on the list workers, so tenants are charged by the heads scanned and a short list overtakes a long one. A turn is dropped after the caller's timeout.
- A gateway has at most 16,384 keys in calls to one group. Other lists wait there, by tenant and then by size, and end when their client disconnects.

Beside 256 connections of lists, the others' get p99 in ms at 4,000/s of `mixed`:

| flood's client | before | after | without a flood |
|---|---|---|---|
| `certkv bench`, which saturates its cores and so sends bursts | 52 at 610 pages/s | 16 at 956 pages/s | 13; 17 |
| one that discards the bodies | 7.5 at 1,506 pages/s | 13.1 and 10.1 at 2,100 pages/s | 4 to 17 |

**Wrong guess.** The 80 ms of `tenant-isolation.md` were taken for the cost of the lists. The second row shows that a steady flood did little harm; the bursts, and generators that shared their cores, did.

## Packed entries

Both variants ran at once, on 3 server cores each, with the sides swapped each time. CPU in µs per page:

| change | before | after |
|---|---|---|
| The gateway recycles response frames (`experiments/list-pages/recycled-frames.patch`, against 6027dd0) | 808, 721, 669 | 793, 731, 660 |
| Entries omit the prefix that they share with the previous key, and absent expiry times (kept) | 667, 640, 521, 530 | 521, 547, 429, 484 |

**Wrong guess.** The frames' allocation and page faults were 16% of a profile. But recycling needs one more copy, and 9% of faults remained without them, probably because a young heap grows to its headroom anyway.
The keys here differ only in their last bytes, so random keys gain less from packing.

**The target of 400 µs is missed.** The roofline, from the shares of a profile at 693 µs, with recycled frames and before packing:

| work | µs | after packing, extrapolated | bound by |
|---|--:|--:|---|
| Sending 189 KB to the client | 102 | 102 | the API's JSON, and loopback TCP |
| Encoding that JSON | 84 | 84 | 84 ns per entry |
| The nodes' sockets and AES-GCM | 112 | 60 | 32 bytes of each entry are a hash |
| Copies in user space | 107 | 65 | TLS and the frame queue |
| Wakeups | 130 | less | five calls per page, and the goroutines of large writes |

The first four rows make about 310 µs. Going below them needs a cache of encoded pages in the gateway, which only repeated lists of unchanged keys would hit.

Behind 200,000 deleted keys, one later run took 727 µs, with no reference run beside it. Three earlier ones took 1,300 µs, but a profile showed a range move that the deletions' load had started.
