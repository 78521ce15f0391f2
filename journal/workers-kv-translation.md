# Workers KV: bulk requests inside the gateway's limits

## Problem

Single-key routes map directly onto `gateway.Operation`. Bulk routes do not: one request holds up to 100 MiB and 10,000 keys, and it must not
exceed the memory budget, deadlock it, or evade a rate limit. The target was at most 1.5 times the cost of the native API for the same work.

## Design options (reasoned, not measured)

| Question | Rejected | Chosen |
|---|---|---|
| Memory of a bulk put | One operation per key, each reserving its value while the request holds its body: two requests can each hold a body and wait for the other. Writing while parsing needs little memory, but a syntax error at the end would follow applied writes. | One reservation from `Content-Length`, before reading. Each put splits its value's size off, because the third copy can outlive the response. |
| Memory of a bulk get | A reservation per value: the same deadlock. Reserving the worst case of JSON escapes: 175 MiB for a full request. | Read all heads, reserve twice their sizes in one step, then resize to the response without waiting. While it is encoded, a value full of escapes briefly exceeds the reservation. |
| Multipart value of unknown size | `ReadValue(-1)` reserves 25 MiB for anything above 32 KiB, which allows a tenant 10 concurrent uploads. | The form's length is the bound. |
| Rate limit | Requiring n tokens never admits a request above the burst. Pacing the keys breaks the 10 s response time. | Admit on one token, and put the limiter into debt for the rest. |
| Partial failure | 200 with `unsuccessful_keys`: wrangler ignores the list. 503: it promises that nothing changed. | 504. |

JSON is decoded with go-json-experiment/json, which streams and refuses lone surrogates; `encoding/json` would store U+FFFD instead.

## Measurements

`BenchmarkWorkersKV` in test/api, default local cluster, 16 shared cores at a load average of 46 to 98. Cluster CPU in microseconds per key,
three runs; within a run, each route follows its native counterpart.

| Work | Native | Single | Multipart | Bulk | Bulk, an escape every 12 bytes |
|---|---|---|---|---|---|
| Put 200 B | 415, 384, 404 | 399, 359, 463 | 420, 409, 451 | 197, 185, 192 | 230, 202, 231 |
| Get 200 B | 72, 70, 71 | 72, 81, 58 | | 25, 23, 22 | 25, 25, 23 |
| List | 15.7, 15.4, 15.0 | 17.4, 16.6, 14.9 | | | |
| Put 4 MiB | 44386, 41279, 45719 | 40865, 39506, 37413 | 40143, 41599, 44630 | 49612, 48846, 49446 | 49438, 45911, 63177 |
| Get 4 MiB | 1399, 1519, 2021 | 1801, 1677, 1892 | | 2416, 2434, 2752 | 11529, 13733, 7989 |

Elapsed time was noisy. It was near the native figure on single-key routes (at worst 1.5 times) and below it for small bulk requests. For bulk
requests of 4 MiB values it was 1.5 to 1.6 times for puts and 2.1 to 2.7 times for gets without escapes, but those use 2 connections against 8.

A bulk get of large cached values **misses the target**, because the native get only hands cached bytes to the kernel:

| Step | CPU per 4 MiB key | Ratio to native in the same run |
|---|---|---|
| Quote every value into one new buffer | 9826 (one run) | 4.5 |
| Scan 8 bytes at a time, validate UTF-8, and send values without escapes straight from the cache | 3286, 2809, 2987 | 1.9, 1.6, 1.6 |
| Detect ASCII in the same scan, with one comparison fewer | 2416, 2434, 2752 | 1.7, 1.6, 1.4 |

What remains is one pass over memory, which JSON requires. Values with escapes still take the first path, at 4 to 9 times. A faster quoting loop
could not bring that to 1.5, since the scan alone uses up the allowance (reasoned), so the manual says to get large values one by one.

## Caching the encoding

That conclusion assumed that every response must scan its values. They are immutable, so the gateway now caches the escaped form of a large value, or the fact that it
needs none, under its hash with one byte changed. The hash of the hash would be unsafe as a key: a tenant can store a value that has it.

| CPU per 4 MiB key, quiet VM | before (one run) | after (3 runs) | native |
|---|---|---|---|
| cached | 2587 | 1692 to 2039 | 1584 to 1752 |
| cached, with escapes | not run; 7.6 times above | 1838 to 2183 | the same |
| from a storage node, with escapes | 23904 | 20660 to 21005 | 11889 to 12689 |

The first bulk get of a value still pays for the pass: 1.7 times the CPU with escapes, and 1.3 times the elapsed time, because values are encoded in parallel.
If single gets have already cached the value, that first bulk get costs 2788 to 3653 without escapes, or 1.6 times.

## Wrong guess

`mime/multipart` was assumed to return a bare `io.EOF` only after the final boundary. It also does when the input ends inside a part's headers,
so a form cut off after its value was stored without its metadata. The gateway now appends a blank line to the input, which turns that case into
a truncated part, and a test cuts a form at every length.
