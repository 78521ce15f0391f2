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

## One form in the cache, and outlines

Eight kinds of random content replaced the periodic escape, which the branch predictor had learned. That exposed bulk puts too, where `jsontext` validated every large string
before it was decoded. The changes, timed together; [json-strings.md](json-strings.md) has each loop by itself:

- A bulk get caches only what it sends. Before, it took three fresh buffers per value: the fetched one, its copy in the cache, and the encoding.
  Now a plain value keeps the fetched buffer, and one with escapes returns it to the pool. Each value is encoded as soon as it arrives.
- A bulk put reads its body into a pooled buffer, and the general decoder sees only an outline without the large strings. Any error repeats the decoding on the original, for the message.
- The body's half of the reservation is released before the commits. With `\u` CJK, the put went from 1.4-1.7 to 1.1-1.3 times the native elapsed time, together with a faster loop.

| CPU ms per 4 MiB key, an escape in every 12 bytes, alternating on a quiet VM | before | after | native, before; after |
|---|---|---|---|
| bulk put | 68, 59, 59 | 49, 56, 59 | 43, 38, 37; 43, 45, 48 |
| first bulk get | 39, 23, 21 | 18, 21, 21 | 15, 12, 13; 16, 16, 16 |
| first bulk get of cached values | 8.5, 8.8, 10.0 | 7.9, 9.0, 8.3 | 2.0, 1.9, 1.5; 2.3, 2.0, 2.9 |

The native figures differ between the two commits, which also differ in other code, so the ratios (put 1.6 to 1.2, first get 1.8 to 1.3) overstate this change's gain.

Ranges of the final ratios to native, elapsed / CPU. The base64, CJK and emoji rows precede the last changes (one-pass scan, dense and `\u` loops, early release).

| content | put | first get | later gets | first get of cached values |
|---|---|---|---|---|
| base64 | 0.95-1.09 / 1.09-1.13 | | | |
| ASCII | 0.62-0.95 / 1.06-1.24 | 1.08-1.32 / 0.97-1.02 | 0.64-0.87 / 0.81-1.21 | 0.90-1.17 / 1.40-1.93 |
| CJK | 0.81-1.03 / 1.11-1.18 | 1.21-1.33 / 1.11-1.25 | 0.15-0.77 / 0.88-0.99 | 0.30-1.65 / 2.21-2.70 |
| emoji | 0.94-1.05 / 1.14-1.21 | 1.12-1.45 / 1.09-1.24 | 0.76-1.05 / 0.93-1.13 | 1.38-1.55 / 2.52-2.57 |
| 1 in 12 | 0.83-0.96 / 1.32-1.42 | 1.23-1.36 / 1.30-1.54 | 0.90-0.98 / 1.04-1.30 | 1.73-3.20 / 4.49-5.13 |
| 1 in 2 | 0.88-1.09 / 1.65-1.78 | 1.27-1.37 / 1.61-1.78 | 0.98-1.07 / 1.25-1.54 | 2.48-2.61 / 6.38-7.51 |
| `\u` CJK | 1.13-1.33 / 1.55-1.57 | 1.27-1.44 / 1.20-1.29 | 0.79-0.87 / 0.90-1.13 | 1.52-1.61 / 2.70-3.58 |
| `\u` emoji | 1.36-1.46 / 1.60-1.84 | | | |

One native run of cached CJK stalled, which explains the two lowest figures of that row.

**Still missed:** the last column, for values with escapes. A cached native get costs 1.7 ms of CPU, so the allowance is 0.85 ms for 4 MiB, or 5 GB/s with validation and the new buffer.
With an escape in every 12 bytes, neither this code nor sonic's vector code exceeds 1.7 GB/s. Encoding at every put or single get would meet the ratio only by slowing the native API.
Without escapes the CPU ratio is at the limit: a single pass for UTF-8 and escapes gave 1.15 on shared cores, but 1.45 on the VM, against 1.5 with two passes.
Scanning on the request's goroutine instead of in parallel gained nothing (3.2 and 3.5 against 3.1 and 3.0 ms).

## Expiry of a bulk put

To refuse a past `expiration` before any write, the gateway compared it with its own clock. One gateway that was an hour ahead then answered 400 to valid requests.
It now asks the index group of the earliest expiration for its time, which costs one call per request that has an `expiration`.

## Wrong guess

`mime/multipart` was assumed to return a bare `io.EOF` only after the final boundary. It also does when the input ends inside a part's headers,
so a form cut off after its value was stored without its metadata. The gateway now appends a blank line to the input, which turns that case into
a truncated part, and a test cuts a form at every length.

## A reference that also encodes

A native get returns no JSON, so the benchmark gained a second reference: native gets, then `jsontext.AppendQuote`, for 32 values at once in recycled buffers.
It does not join the strings, and its encoding runs in the benchmark's process, so only its elapsed time compares.
[json-strings.md](json-strings.md) has the attempt to escape while sending, which lost.

Median and range of 3 runs of 27e2325, elapsed / CPU. The host was busy: the VM's cores waited 325, 33 and 1 s in runs of 141, 104 and 93 s.
The gets of a `\u` row repeat those of its plain row, so their difference is the noise.

| content | put | first get | later gets | first get of cached values | that, against gets and encoding |
|---|---|---|---|---|---|
| CJK | 1.02 (0.92-1.27) / 1.24 (1.21-1.72) | 1.38 (1.08-1.51) / 1.15 (1.12-2.36) | 0.92 (0.70-1.05) / 1.06 (0.97-1.23) | 1.57 (1.55-2.02) / 3.28 (3.17-3.68) | 0.66 (0.39-0.94) |
| emoji | 0.79 (0.78-0.84) / 1.10 (0.99-1.25) | 1.17 (1.02-1.20) / 1.16 (1.05-1.99) | 0.68 (0.59-0.74) / 0.91 (0.72-1.12) | 1.59 (1.26-1.97) / 4.03 (2.92-4.40) | 0.84 (0.64-0.99) |
| 1 in 12 | 0.87 (0.71-0.92) / 1.28 (1.24-1.33) | 1.08 (0.88-1.42) / 1.38 (1.35-1.47) | 0.82 (0.79-0.98) / 0.91 (0.84-1.14) | 2.35 (2.09-2.37) / 4.11 (3.55-4.37) | 0.94 (0.86-1.07) |
| 1 in 2 | 1.08 (0.97-1.52) / 1.92 (1.63-2.48) | 1.54 (1.23-2.19) / 1.95 (1.63-3.27) | 1.05 (1.03-1.48) / 1.25 (1.11-1.57) | 3.07 (2.53-3.09) / 7.31 (7.04-8.42) | 0.50 (0.50-0.68) |
| `\u` CJK | 1.23 (1.18-1.23) / 1.51 (1.35-1.53) | 1.25 (1.05-1.49) / 1.21 (1.17-1.22) | 0.82 (0.63-0.83) / 0.96 (0.96-1.27) | 1.27 (1.27-1.59) / 3.34 (3.02-3.50) | 0.69 (0.61-0.77) |
| `\u` emoji | 1.60 (1.57-1.65) / 1.58 (1.56-1.63) | 1.39 (1.05-1.66) / 1.26 (1.25-1.56) | 0.86 (0.83-1.00) / 0.93 (0.91-1.02) | 1.47 (1.33-1.93) / 2.99 (2.74-3.20) | 0.76 (0.66-0.87) |

The first get for 1 in 2 was at 2.19, 1.54 and 1.23, in the order of the host's load; its encoding has not changed.

**A regression:** the put of `\u` emoji rose from 1.4 to 1.6. Part of that is the decoding in batches, which was added for import. Alternating on 8 shared cores,
a key took 11.7 to 13.7 ms without batches and 13.7 to 14.5 with them (1.16 to 1.40 times native, against 1.38 to 1.45). Why batches cost time here was not found.

That regression did not reproduce on an idle 32-core machine. Puts alone, alternating, as the ratio of elapsed time to native puts:

| variant | 4 bursts in a row | the gateway's first burst |
|---|---|---|
| batches, as committed | 1.44, 1.24, 1.18, 1.18, 1.16, 1.20 | 1.64, 1.74, 2.19, 2.51, 1.87, 1.89 |
| one batch per value | 1.33, 1.42, 1.41, 1.40, 1.16, 1.26 | 2.03, 1.88, 1.93, 2.40, 1.89, 1.92 |
| a pooled buffer, then a copy of the exact size (`experiments/json-strings/exact-value-buffer.patch`, against bb2ef10) | 1.12, 1.34, 1.13, 1.20, 1.34 | 1.93, 2.11, 1.76, 2.01, 2.05, 1.86 |

Neither variant was kept. The ratio depends on whether the burst is the first, probably because a new gateway first touches the pages for 384 MiB of requests; the native puts send a third of that.

## References that convert JSON, for puts and first gets

Two more references: `jsontext.AppendUnquote` and then a native put, and an uncached native get and then `AppendQuote`. Three runs of 1b1313c on a quiet VM, as ratios of elapsed time.

| content | put, to plain native | to decoding and native | first get, to plain native | to native and encoding | first get of cached values, to plain native | to native and encoding |
|---|---|---|---|---|---|---|
| 1 in 12 | 0.85, 1.04, 0.76 | 0.84, 1.09, 0.94 | 1.32, 1.54, 0.89 | 0.95, 1.18, 0.93 | 1.97, 1.48, 2.03 | 0.83, 0.78, 0.74 |
| 1 in 2 | 0.94, 1.08, 1.05 | 0.75, 1.10, 1.06 | 1.19, 1.39, 1.41 | 0.71, 0.76, 0.72 | 2.26, 2.68, 2.86 | 0.50, 0.55, 0.62 |
| `\u` CJK | 1.36, 1.16, 1.08 | 1.47, 1.19, 1.18 | 0.83, 1.23, 1.24 | 1.16, 1.02, 1.18 | 1.22, 1.31, 1.70 | 0.52, 0.62, 0.92 |
| `\u` emoji | 1.22, 1.60, 1.38 | 1.97, 1.69, 1.53 | 1.06, 1.33, 1.12 | 0.95, 1.14, 0.91 | 1.81, 1.49, 1.48 | 0.70, 0.92, 0.62 |

The guess that the decoding reference would be slower than plain native puts was wrong: it has 32 puts in progress and they have 8. So the put of `\u` emoji misses 1.5 against both.
Three runs of bb2ef10 on a busy host gave 1.61, 1.75 and 1.54 for that put, and 1.81, 1.31 and 2.02 for the first get after it. Decoding each value while the rest of the request arrives is the next thing to try.

## Cost against the native API

Each cell is the elapsed time and, after the slash, the CPU time of the whole cluster, relative to native requests for the same keys. Figures are medians of 3
alternating runs. The sections above have the ranges.

| Work | Native CPU per key | Single | Multipart | Bulk |
|---|---|---|---|---|
| Put, 200 bytes | 390 µs | 0.9 / 1.1 | 0.9 / 1.1 | 0.1 / 0.3 to 0.4 |
| Get, 200 bytes, cached | 66 µs | 0.9 / 0.9 | | 0.1 to 0.2 / 0.2 to 0.5 |
| List, pages of 100 | 9 µs | 1.0 / 1.0 | | |
| Put, 4 MiB | 45 ms | 1.0 / 1.1 | 1.0 / 1.1 | |
| Get, 4 MiB, from a storage node | 16 ms | 0.9 / 1.0 | | |
| Get, 4 MiB, cached | 2.6 ms | 1.0 / 0.9 | | |

The command is `go test ./test/api -run '^$' -bench 'WorkersKV/large/^escapes$' -benchtime 1x`, with each content of `test/api/content_test.go` and with `small`.
It starts the default local cluster. The 4 MiB rows are from a 32-core AMD EPYC VM, and the others from 20 shared cores.
