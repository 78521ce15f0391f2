# Roofline of the main paths

This was written after the first profile, not before it as intended, so its prices come from that profile and from microbenchmarks on the same
virtual machines (AMD EPYC, loopback). The sums are arithmetic, not measurements.

| unit | price |
|---|--:|
| receive a small request, with its share of `epoll_wait` | 3 µs |
| send a small response, including loopback delivery and the client's wakeup | 10 µs |
| parse and format HTTP with warm buffers | 2 µs |
| a table lookup that misses the CPU cache | 0.5 µs |
| a message between nodes that wakes its receiver | 60 µs |
| `fdatasync` of a small append | 150 µs |
| BLAKE3 | 2 µs up to 1 KiB; 0.2 µs per KiB from 16 KiB |
| AES-GCM, seal and open | 0.75 µs per KiB |
| one copy of cold bytes | 0.15 µs per KiB |
| one Pebble write with its compaction, per replica | 4 µs |

Fixed costs per second on the default cluster under load: 1,000 lookup rounds of 6 messages (0.36 cores); 125 store rounds of 12 messages and
6 syncs (0.2 cores); 62 log entries in each of 3 groups, with 8 messages and 5 syncs (0.23 cores). That is 0.8 cores, or 5 µs at 150,000 operations/s.

| path | work per operation | roofline | seen in profiles |
|---|---|--:|--:|
| get hit, 1 KiB, at 90,000/s | 2 system calls, HTTP, 4 lookups, 4 µs of rounds | 21 µs | 23 µs |
| get miss, 1 KiB | a hit, 1 `pread`, TLS, a hash, 6 µs of batched messages | 33 µs | not isolated |
| put, 1 KiB, at 21,000/s | HTTP, 4 hashes, 3 TLS, 3 appends of 10 µs, 2 or 3 index writes on 5 replicas, 20 µs of rounds | 125 µs | 190 µs, before the index work in [index-cpu.md](index-cpu.md) |
| put, 4 MiB | 4 hashes, 3 TLS, 3 checksums, 16 copies | 23 ms | 36 ms, before large puts skipped the cache |
| list of 100 keys | one unbatched ReadIndex call (10 messages), a scan, 15 KB of JSON | 700 µs | not isolated |
| `small` at 150,000/s | 93% hits, 6.5% writes, 0.5% lists | 30 µs | 41 µs |
| `mixed` at 64,000/s | `small`, 20 KB sent, 6 KB missed, 1.3 KB stored three times | 70 µs | 115 µs |

A get hit is at the floor that one `recvfrom` and one `sendto` per request set. `mixed` is furthest away. Its excess is spread over the miss path:
disk reads that enter the page cache, the copies in and below `crypto/tls`, and garbage collection of fetched bodies. Removing the TLS copies
would need our own record layer, which was not worth the risk.

## Where the misses against the peers come from

One profile of each row of the peers' load generator, on the final code.

- **The mix.** The kernel's send path is 28% of all CPU, and a third of that is zeroing new socket pages, which this kernel does on allocation. The gateway's handlers are 8%.
  Sending from the cache without a copy (`vmsplice`) was rejected unbuilt: the kernel would keep referring to heap pages after the garbage collector may reuse them, and a client could get wrong bytes.
- **4 MiB puts.** AES-GCM for three copies is 27%, BLAKE3 12%, the segment checksum 5%, and copies in and around `crypto/tls` 9%. The fastest peer makes two copies,
  without TLS and without verifying a hash on each. Reaching twice its rate would take a third less CPU, which those shares do not leave without dropping a guarantee.
  [large-values.md](large-values.md) has the later work and the current shares.
