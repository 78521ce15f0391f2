# Hashing in the TypeScript client

The client should take at most 1.5 times as long as plain `fetch`. For 4 MiB values, a get took 2.5 times as long and a put 1.7.
A CPU profile of gets had 48% of its samples in the WebAssembly of `hash-wasm`, 12% in joining the body's chunks and 8% in garbage collection.

**Result:** on Node.js a get is at 1.2 and a put at 1.0. Without the native addon, which edge runtimes cannot load, the target is still missed over loopback;
on a 1 Gbit/s link, gets meet it. All figures are from Node.js 20, on six cores of a shared AMD EPYC machine that also ran the cluster.

## Implementations

Plain `fetch` reads 64 MiB in about 90 ms and occupies the only thread meanwhile. A ratio of 1.5 leaves 45 ms, so the hash must reach 1,500 MB/s.

| package | MB/s for 4 MiB | decision |
|---|---|---|
| `@noble/hashes` 2.5.1, JavaScript | 230-270 | Kept as the last fallback. |
| `hash-wasm` 4.13.0, scalar WebAssembly | 430-440 | Kept as the first fallback. |
| `blake3-jit` 1.1.1, WebAssembly SIMD | 450-570; 330 without WebAssembly; 210 incrementally | It transposes the input in JavaScript (28% of its time), and its incremental hasher is no faster than JavaScript. Its README reports 1,380. |
| `@webbuf/blake3` 3.8.1, WebAssembly | 300-400 | Slower. |
| `blake3-wasm` 2.1.5 | 250-340 | Slower. Version 3.0.0, of 2022, did not install: a dependency's version was not found. |
| `@awasm/noble`, WebAssembly SIMD | not measured | The registry answered 404. It is the next candidate; version 0.1.0 was reported to give wrong hashes just below multiples of 4,096 bytes. |
| `@napi-rs/blake-hash`, native addon | 4,400 (1.3.4); 4,800-5,100 (1.3.6) | **Chosen**, as an optional dependency. MIT, prebuilt binaries, no install script; 1.3.6 is of December 2025. |

The guess that any package with WebAssembly SIMD would suffice was wrong. The lockfile has version 1.3.4 of the addon, the newest for which the binaries
of other platforms were available to lock. Applications resolve the newest version, and both were run.

The addon is loaded with `process.getBuiltinModule` and `createRequire`, which bundlers do not follow. An import statement would pull a `.node` file into every bundle.
The packed client put and got values of 0 bytes to 4 MiB on Node.js 20 and 22, as an esbuild bundle in both module formats (falling back, without `node_modules`),
and in workerd, where compiling WebAssembly fails, with and without `nodejs_compat`. It was not timed in workerd, nor run in a browser.

## Each change by itself

Prototypes of the read loop, in random order in one process. Milliseconds for 16 gets of 4 MiB: the median and range of 9 runs over loopback,
and of 3 runs against a static server behind `tc tbf`.

| | loopback, 16 at once | loopback, one at a time | 1 Gbit/s, 16 at once | 1 Gbit/s, one at a time |
|---|---|---|---|---|
| `fetch` | 135 (96-165) | 99 (79-121) | 601 (598-612) | 545 (545-547) |
| no hash, chunks joined at the end | 111 (67-135) | 88 (83-106) | | |
| no hash, buffer allocated from `Content-Length` | 82 (73-117) | 95 (78-109) | | |
| WebAssembly at the end (the old client) | 255 (214-334) | 245 (220-284) | 709 (671-735) | 703 (703-714) |
| WebAssembly on each chunk | 261 (179-285) | 254 (216-302) | 561 (557-571) | 542 (541-546) |
| JavaScript at the end | 353 (241-413) | 345 (269-386) | 783 (777-840) | 786 (755-805) |
| JavaScript on each chunk | 432 (386-503) | 484 (444-505) | 554 (552-572) | 569 (561-572) |
| `blake3-jit` at the end | 215 (202-261) | 220 (178-237) | | |
| addon at the end | 109 (92-146) | 101 (75-134) | | |
| addon at the end, allocated buffer | 102 (81-144) | 101 (87-109) | | |
| addon on each chunk, allocated buffer | 123 (95-185) | 119 (104-138) | | |

- The addon is the whole gain over loopback.
- Hashing during arrival gains nothing over loopback, where the thread never waits. On a link it hides the whole hash.
- Hashing chunks as they come made JavaScript 20 to 40% slower, since their boundaries are unaligned. The client therefore copies them into one buffer
  and hashes up to multiples of 64 KiB, which removed that loss (below). The buffer's own gain in time is within the noise.

Not built:

| option | reason |
|---|---|
| Hashing while a put is in flight | `X-Content-Hash` precedes the body, and `fetch` has no trailers. A comparison with the result's hash would detect a corrupt value only after it had replaced the old one. |
| No copy of a put's value | A retry must send the same bytes even if the caller reuses its buffer. With the addon, a put is at 1.0 with the copy. |
| Hashing in worker threads | Cloudflare Workers have none, and Node.js has the addon. |

## Before and after

`npm run benchmark`, unchanged, with the versions alternating and a new cluster for each run. Ratios to `fetch`: the median and range of 5 runs, or 3 for JavaScript,
which was selected by making `WebAssembly.compile` fail.

| | put, 300 B | get, 300 B | put, 4 MiB | get, 4 MiB | list |
|---|---|---|---|---|---|
| before, WebAssembly | 1.01 (0.93-1.06) | 1.13 (1.02-1.30) | 1.57 (1.39-1.69) | 2.60 (1.77-2.77) | 1.20 (1.02-1.68) |
| after, addon | 1.07 (1.03-1.11) | 1.30 (1.08-1.46) | 1.03 (0.96-1.16) | 1.23 (1.00-1.34) | 1.22 (0.96-1.65) |
| after, WebAssembly | 1.12 (1.00-1.18) | 1.10 (1.07-1.26) | 1.58 (1.34-1.70) | 3.02 (2.35-3.43) | 1.16 (0.98-1.26) |
| before, JavaScript | 0.98 (0.95-1.14) | 1.14 (1.08-1.24) | 1.92 (1.80-2.16) | 4.31 (3.73-5.14) | 1.22 (0.97-1.35) |
| after, JavaScript | 1.09 (1.04-1.12) | 1.27 (1.16-1.58) | 1.96 (1.57-2.11) | 4.20 (3.95-4.72) | 1.28 (1.08-1.31) |

Small gets with the addon and large gets with WebAssembly look worse than before. A comparison of all versions in one process, in random order, showed neither difference.
Small puts were not compared again; their ratio rose, but the client's own time did not (3,539 ms before, 3,470 after). Milliseconds, of 15 runs over loopback and 5 on the link:

| gets | `fetch` | before, WebAssembly | after, addon | after, WebAssembly | before, JavaScript | after, JavaScript |
|---|---|---|---|---|---|---|
| 1,000 of 300 B, loopback | 188 (117-293) | 242 (174-338) | 242 (208-362) | 238 (150-336) | 246 (200-327) | 246 (147-361) |
| 16 of 4 MiB, loopback | 149 (78-204) | 288 (197-329) | 117 (99-160) | 273 (186-312) | 357 (246-398) | 356 (220-399) |
| 8 of 4 MiB at once, 1 Gbit/s | 310 (298-321) | 332 (325-363) | 271 (270-277) | 273 (270-275) | 378 (331-427) | 276 (272-277) |
| 8 of 4 MiB in turn, 1 Gbit/s | 295 (292-296) | 375 (364-383) | 273 (270-276) | 276 (272-280) | 410 (388-419) | 278 (274-285) |

## The floor without the addon

The hash of 64 MiB takes 155 ms in WebAssembly and 280 ms in JavaScript, on the thread that also runs `fetch`. Added to its 90 ms for gets and 280 ms for puts,
that gives 2.7 and 4.1 for gets, and 1.6 and 2.0 for puts, which is about what was measured. Only a faster portable hash can lower these. Puts were not measured on the link.

## A second search, and a reference that hashes

The registry still answers 404 for `@awasm/noble`, and the other packages have no new version. Medians of 21 calls for 4 MiB, in MB/s: `blake3-jit` 680, or 450 without WebAssembly;
`hash-wasm` 520; `@noble/hashes` 360. None is near 1,500, and `blake3-jit` is slow incrementally, so the client is unchanged.

Plain `fetch` verifies nothing, so the benchmark gained a second reference: `fetch` and one call of the fastest package, which is the addon or `blake3-jit`.
Against it the client's medians for 4 MiB are 1.0 to 1.2; against plain `fetch` they are 1.9 to 2.5 without the addon. The next section has both.

The benchmark now takes the median of several rounds, where it took one, and ran on another machine. **That, and no change of the client, lowered the gets' 3.0 and 4.2, and raised the puts' 1.0, 1.6 and 2.0 to 1.4, 1.9 and 2.4.**
Alternating the sides in each round flattered the client, probably because each side collected the garbage of the last. Gets in JavaScript were at 2.2 times `fetch` that way,
at 2.8 with a collection between rounds, and at 3.0 with each side's rounds in a row (one run each). The benchmark runs them in a row.

## All clients against plain HTTP

Elapsed time relative to the native API on the default local cluster, as the median and range of 3 alternating runs.

| client, and what it is compared with | put, 300 B | get, 300 B | put, large | get, large | list |
|---|---|---|---|---|---|
| one command, with curl; 16 MiB | 1.1 (0.9-1.2) | 1.0 (1.0-1.1) | 1.3 (1.3-1.3) | 1.3 (1.2-1.3) | 1.2 (1.2-1.3) |
| Go client, with `net/http`; 16 MiB; shared cores | 1.1 (1.0-1.2) | 0.9 (0.9-0.9) | 1.0 (0.9-1.1) | 1.2 (1.2-1.3) | 0.7 (0.6-0.7) |
| TypeScript client, with `fetch` on Node.js 20; 4 MiB | 1.1 (1.0-1.6) | 1.3 (1.3-1.5) | 1.4 (1.1-1.5) | 1.3 (0.8-1.3) | 1.2 (1.1-1.4) |
| the same, hashing in WebAssembly, as in a browser | 1.0 (1.0-1.3) | 1.2 (1.1-1.3) | **1.9** (1.8-2.0) | **2.1** (1.5-2.6) | 1.2 (0.6-1.2) |
| the same, hashing in JavaScript, as in Cloudflare Workers | 1.1 (1.0-1.2) | 1.1 (0.8-1.1) | **2.4** (2.3-3.2) | **2.5** (2.4-2.9) | 1.0 (0.9-1.1) |

Gets find their values in the gateway's cache, and a list has 1,000 keys. The clients hash every value, and raw HTTP does not.
The TypeScript client hashes on one thread, with a native addon where it can load one. The next table compares it with `fetch` and one call of the fastest
BLAKE3 package that was found for each runtime, which gives the same protection.

| TypeScript client, 4 MiB | the reference's package | put | get |
|---|---|---|---|
| with the addon | `@napi-rs/blake-hash` | 1.1 (0.9-1.3) | 1.1 (1.0-1.1) |
| in WebAssembly | `blake3-jit`, with SIMD | 1.2 (1.1-1.3) | 1.2 (1.2-1.5) |
| in JavaScript | `blake3-jit` | 1.0 (0.9-1.0) | 1.1 (1.0-1.2) |

All its rows are from Node.js over loopback on the 32-core VM, whose host was busy in two runs of three. A get's ratio to plain `fetch` varies: without the addon,
single rounds on shared cores gave **3.0** and **4.2**. The client hashes a value while it arrives, so on a 1 Gbit/s link a large get is at 0.9 with each implementation.

The commands are `go test ./test/api -run '^$' -bench 'Transfer/large/^escapes$' -benchtime 1x`, with each content of `test/api/content_test.go` and with `small`;
the same with `-bench 'Client|Command'`; and `npm run benchmark -- addon`, `wasm` or `javascript` in `clients/typescript`.
