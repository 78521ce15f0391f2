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

## The request path after the event loop

Profiles of all server cores, kernel included, with the loop of [loop-turns.md](loop-turns.md): 6 cores of a shared Intel host, 4,000 tenants, 300,000 keys (`small`) or 30,000 (`mixed`),
and no profile-guided optimization. Cells are µs per operation: shares of one profile of 3 to 5 s, times that run's CPU time. The profiler and the host's other load inflate them:
a quiet host took 53 µs for `small` at 98,000/s. The first column is an early variant that polled every millisecond.

| work | `small`, 50,000/s | `small`, 40,000/s, 74% hits | `mixed`, 28,000/s | `mixed`, 5,000/s | set by |
|---|--:|--:|--:|--:|---|
| gateway: sending to the client | 12.3 | 11.4 | 18.3 | 29.0 | the kernel, with loopback delivery and the client's wakeup |
| receiving and polling | 5.3 | 4.3 | 4.8 | 6.9 | the kernel |
| HTTP, authentication and the get | 10.1 | 10.3 | 10.8 | 14.7 | cache misses; no function has 1% |
| body cache, fetches and admission | 4.7 | 5.8 | 4.2 | 5.4 | dependent cache misses |
| puts and lists | 2.2 | 1.8 | 3.9 | 4.7 | |
| messages to nodes | 6.0 | 12.8 | 11.6 | 36.0 | rounds per second, and bytes |
| scheduler, collector and new pages | 4.7 | 6.5 | 7.1 | 15.0 | wakeups |
| control: lookups, lists and standbys | 5.4 | 9.5 | 4.8 | 13.2 | cache misses |
| log, apply and flushes | 13.1 | 8.9 | 13.3 | 52.8 | five replicas, and syncs per second |
| request counts | 1.1 | 0.1 | 1.2 | 7.0 | active tenants |
| messages | 5.1 | 5.4 | 6.4 | 36.7 | rounds per second |
| scheduler, collector and new pages | 5.6 | 11.6 | 10.0 | 35.2 | wakeups |
| storage nodes | 7.2 | 17.9 | 19.7 | 46.1 | syncs, disk reads and bytes |
| total | 83 | 106 | 116 | 303 | |
| **bound:** the client's socket, log and apply, and storage nodes | 38 | 43 | 56 | 135 | |

dcae9e0 with 40,000 tenants took 76 µs on `small` at 50,000/s: 15.5 for the client's socket, 27 for the rest of the gateway, 11 for log, apply and flushes, 18 for the rest of the control nodes, and 5 for storage.

So a request path with no work of its own, and free messages, would gain 2.1x to 2.5x (arithmetic). A score of 2x needs over four fifths of that saving, and so cannot come from this path alone
while each request has its own packet. Against the peers, the client's socket is over half of a 1 KiB get; only multiplexing removes it ([multiplexing.md](multiplexing.md)).
320,000/s on 16 cores allows 42 µs at 85% utilization. Before the changes of loop-turns.md that run took 45 µs, saturated near 280,000/s, and had a get p99 of 12 ms at 160,000/s.

| redesign | result |
|---|---|
| Tasks on an event loop, node connections on it, and gets without a task | [event-loop.md](event-loop.md), [suspended-gets.md](suspended-gets.md) |
| One lookup round per 2 ms, with immediate replies | 7% at 5,000/s in the prototype, which a later series did not confirm. Its 2 to 4% at high rates were given up for 0.9 ms. |
| One thread per control node; and per storage node too | 10% and 15% on `mixed` at 5,000/s, with a get p99 of 4.7 and 4.5 ms against 4.2. Not kept: it caps an idle node, whose lookups would then wait behind a sync or a flush. |
| One thread for the gateway | 7% of the gateway at that rate. Not kept, for the same reason. |
| Uncached heads read on the loop | nothing |
| Cache probes of a round in one pass, so that their misses overlap | Not built: the probes are 5% of the first column. |
| Counters per runner | Not built: shared counters and locks are about 3%. |
