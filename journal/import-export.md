# Import and export

## Format and resumption (reasoned, not measured)

| option | verdict |
|---|---|
| tar with extended headers | No base64, but keys such as `..` and `a//b` are unsafe as member names. |
| one JSON array | What wrangler reads, but it cannot be appended to after a crash. Import accepts it. |
| JSON Lines of wrangler's records | Chosen. The partial file is its own checkpoint, and a hash per record finds a damaged tail. A closing marker exposes a file cut at a line boundary. |

Import reads its input twice, so that a bad record changes nothing. The first pass also yields the total for the progress
bar and a digest that names the checkpoint. Results are consumed in input order, so the checkpoint is one number.

## Speed of the first design

The first version took 48 s (42 s of CPU) to import an export of twelve 16 MiB values. The decoding transformer returns 4 KiB
per read, and `bufio.Scanner` searches a line from its start after each read, which is quadratic. Two changes were made
together and not timed apart: a `ReadSlice` loop, and base64 that bypasses `encoding/json` in both directions.

Wall time of three alternating runs against the default local cluster, on 16 cores at a load average of about 60, so the
figures are noisy. curl sends the same values with 12 processes, or with 128 parallel transfers for the small ones.

| work | certkv | curl | ratio of medians |
|---|---|---|---|
| import 20,000 values of 300 bytes | 4.0, 4.1, 4.8 s | 4.6, 5.0, 5.1 s | 0.8 |
| export them | 1.1, 2.2, 2.3 s | 1.2, 1.4, 1.7 s | 1.6 |
| import a directory of twelve 16 MiB files | 0.58, 0.58, 0.80 s | 0.42, 0.42, 0.58 s | 1.4 |
| import the same from an export | 1.3, 1.4, 1.4 s | the same | 3.3 |
| export them | 1.2, 1.6, 1.6 s | 0.24, 0.25, 0.26 s | 6.3 |

The target of 1.5 is missed for large values in JSON. curl neither hashes nor encodes. Export's CPU is mostly system time
(1.2 to 1.5 s against 0.3 s of user time), probably page faults of fresh buffers and the single output file; it was not
profiled. Pooled buffers or a binary format would be the next things to try.

## Second design

The comparison above was unfair in both directions: curl did not fsync, and it left out text and arrays, which were far worse.
`BenchmarkTransfer` replaces it; [typescript-hashing.md](typescript-hashing.md#all-clients-against-plain-http) has the method. Milliseconds on a quiet 32-core VM: one run before, and medians of 3 after each step.

| twelve 16 MiB values | before | step 1 | step 2 | native |
|---|---|---|---|---|
| binary, import of lines | 1,803 | 349 | 338 | 253 |
| binary, import of an array | 7,566 | 360 | 323 | 253 |
| text, import of lines | 1,813 | 433 | 348 | 231 |
| text, import of an array | 6,668 | 692 | 493 | 231 |
| binary, export | 300 | 150 | 161 | 165 |
| text, export | 708 | 183 | 176 | 153 |
| 20,000 small values, import of lines | 4,159 | 2,741 | | 3,031 |
| 20,000 small values, export | 1,214 | 431 | | 722 |

The changes within a step were not timed apart.

1. The file is mapped, the splitter only finds the ends of records, and workers parse them in place. Values bypass `encoding/json`. Base64 and UTF-8 checks
   use `segmentio/asm`. Buffers are pooled and on huge pages. Export starts writeback every 8 MiB and lists one page ahead. Results wait in a window
   of 8 times the concurrency; before, the oldest request stalled the other 127.
2. The check keeps its first 256 MiB of large values, so that puts start at once. The search for a string's end takes 8 bytes at a time (0.9 to 2.1 GB/s on overloaded cores).

With an escape at random in every 12 bytes, the table-driven loops of `jsonstring` escaped at 480 to 610 MB/s and unescaped at 430 to 480, against 220 to 270 and 270 to 290
for `jsontext` (overloaded cores).

**Missed at that point:** an array of large text values, at 2.1 times. One goroutine must scan the whole array for the ends of its strings before the first put,
because a quote's meaning depends on everything before it. Speculative scans of chunks in parallel would be next.

| tried or guessed | result |
|---|---|
| Huge pages for `certkv get` and `put` | Lost. Preparing them forces a collection, which added 17 ms of CPU to a small get and saved nothing on 16 MiB. |
| A native import of 440 ms, which made step 1 look finished | Wrong: the first large puts grow the nodes' heaps. The benchmark now warms up. |
| Base64 for large text with escapes | Not built. It would be faster, but scripts read text values from exports. |

## Clients

The worst gap to raw HTTP was the TypeScript client's hash in JavaScript: a put of 4 MiB took 2.1 times as long as `fetch`, and a get 1.6 (one run).
With `hash-wasm` they take 1.3 to 1.6 and 1.1 to 1.3. Cloudflare's runtime forbids compiling WebAssembly, so the old hash remains as a fallback; the client was run in workerd, but not timed there.
`certkv list` of 1,000 keys went from 1.5-1.7 to 1.5 times curl when decoding a page fell from 4.5 to 2.0 ms.

## Third design

[json-strings.md](json-strings.md) has the changes: the end of a string is searched in parallel, and a large string is decoded in parallel by a faster loop.
The search needed no speculation, because whether a quote is escaped depends only on the backslashes directly before it.

Milliseconds for twelve 16 MiB values with an escape in every 12 bytes, on a quiet 32-core VM. The first two rows alternated; the last is from another VM.

| | native | array | lines |
|---|---|---|---|
| before | 258, 284, 367 | 439, 428, 442 | 456, 351, 437 |
| after | 245, 275, 385 | 352, 380, 446 | 294, 409, 448 |
| after, with faster dense and `\u` loops | 246, 242, 304 | 392, 332, 344 | 398, 326, 395 |

The array went from 1.5 (1.2 to 1.7) times native, not the 2.1 of the earlier measurement, to 1.4 (1.1 to 1.6). That margin is thin, and the gain for lines is within the noise.
The check alone, on 20 overloaded cores, fell from 263 to 199 ms for the array and from 197 to 131 ms for lines (medians of 12).
Even ASCII without escapes takes 30 to 80 ms longer than native. The first run in a new VM was usually the worst, for export by far (4.1 times before the change, and up to 3.7 after);
the first touch of the VM's memory is suspected, and was not confirmed.

| tried or considered | result |
|---|---|
| `MADV_POPULATE_READ` on the mapping, from several goroutines | No gain: 195 against 199 ms for the array's check, and 147 against 131 for lines. |
| Puts during the check | Not built. An invalid record must write nothing, so each upload would have to hold back its last byte, and occupy the gateway's memory meanwhile. |
| Passing the string's end from the splitter to the parser | Not built. It would save one of two searches, which is 5 to 8 ms by estimate. |

## A baseline that flattered the clients

The benchmarks of `certkv get` and of the TypeScript client let curl and `fetch` read each large value first, so only they paid for its fetch from a storage node.
With the cache warmed for both, the command's get went from 0.8 to 1.4 times curl, and the TypeScript client's from 1.2 to 2.5 times `fetch`. Its put, now after a warm-up too, is 1.7 times.

[typescript-hashing.md](typescript-hashing.md) continues with those two. **Still missed:** `certkv list` of 1,000 keys is at 1.53 times curl, and the import of an export whose emoji were rewritten as `\u` escapes at 1.7.

## The floor of `certkv list`

Means of 100 runs in ms, three rounds on 26 shared cores:

| curl, 1,000 keys | `list`, 1,000 keys | `list`, 1 key | `certkv --version` |
|---|---|---|---|
| 16.8, 14.2, 17.5 | 22.1, 20.7, 20.5 | 14.7, 15.2, 14.6 | 13.2, 12.0, 11.7 |

That is 1.2 to 1.5 times curl, against 1.53 on the quiet VM, with the same code. Over half of the time is the start of the 40 MB executable, which initializes the packages of
every role; the slowest takes 1 ms. The profile is flat: no function of decoding or formatting has more than 1.1% of the samples. No collection runs, and `GOGC=400`
gained nothing. Nothing was changed. A separate client executable would lower the floor, and was not built.
[json-strings.md](json-strings.md) has the attempts at the import of `\u` escapes.

## The start of a command

The earlier profile was flat because the cost is page faults: `--version` has 1,370 and takes 13.2 ms, and an empty Go program has 330 and takes 2.7.
In a profile of `list`, package initialization has 28% of the samples. Medians of 100 runs of `list` in random order on 8 shared cores; quartiles are about 1.3 ms to either side.

| change | ms, without and with it | verdict |
|---|---|---|
| Compile three regular expressions on first use | 19.1, 18.3 | Kept. |
| No collection below 64 MiB | 18.6, 18.5 | Kept. With 8 cores the heap stays below 4 MiB, hence the earlier "no collection runs". With 32, `gctrace` shows one of 2.6 ms. |
| Build only the commands for keys when one of them runs | 18.5, 17.8 | Kept. |
| No heap profile samples | 18.5, 18.2 | Within the noise. |
| Huge pages for the heap, or `MADV_POPULATE_WRITE`, from `main` | 18.5, 19.2 or 18.4 | Lost. |
| No signal handler; one core | 18.5, 18.9; 19.0 | Lost. |

Alternating on a quiet 32-core VM, `list` went from 1.38, 1.55 and 1.54 times curl to 1.20, 1.23 and 1.26, or from 17.6-19.5 ms to 15.0-16.1.
The rest is the initialization of the servers' libraries, such as Prometheus (1 ms), which only a separate executable would avoid.

## The unattributed time of `\u` emoji

Timestamps inside the command, and a profile, showed these costs for 600 MB of JSON Lines:

| cause | evidence | change | its gain |
|---|---|---|---|
| Each piece was decoded at its offset in the text, so 192 MiB of values touched 600 MB of new huge pages. | Clearing pages had 51% of one profile. System time was 0.2 s, or 1.8 to 3.0 s, probably when the host had to supply the pages. | Decode in batches of 4 MiB, each behind the last result. | System time of 0.14 to 0.19 s in 3 runs of 3 |
| The second pass searched every line again. | The last put started 32 to 74 ms after the check. | Reuse the checked positions. | 6 to 10 ms on 8 cores, and 1 to 3 on 32 |
| One goroutine searched for line feeds. | | Search as for quotes, in parallel. | Not timed apart |
| The window of 256 MiB held 5 records. | The check took as long on 32 cores as on 8. | The check's window is 3 times as large. | The check, from 158 and 187 ms to 119 and 134; 141 to 175 in a third run on a busy host |
| UTF-8 was checked on the text. | 2% of the profile | Check the value, which is a third as long. | Not timed apart |

Not preparing huge pages saves 5 ms of the start, which is within the noise of an import, and was not kept.
Alternating on a quiet 32-core VM, the import took 391, 381 and 404 ms before, and 314, 354 and 359 after. The batches slowed a bulk put; see [workers-kv-translation.md](workers-kv-translation.md).

| ms | native | lines | array |
|---|---|---|---|
| that VM; its disk probably stalled in the second run | 201, 1083, 224 | 314, 354, 359 | 363, 312, 331 |
| another VM, whose host was busy in the first two runs | 317, 343, 293 | 1005, 460, 370 | 571, 406, 423 |

The median ratio is 1.45, but the two undisturbed runs with the fastest native import give 1.6, so **the target is not met reliably**. What remains is four passes over a text
3 times the size of the values (line feeds, quotes, decoding and the checkpoint's checksum), all before the first put. Overlapping or dropping the checksum would save about 6 ms, by estimate.

## A checkpoint is only a hint

A continued import skipped keys that it had not written: the checkpoint matched another directory with equal names, sizes and times, and a cluster that was restored with the same tokens.
Hashing the files and recording the cluster would close these two cases, but not a rollback or a deletion. So the import now sends a HEAD for each finished key, and puts it again unless its hash, attributes and expiry match.
A continued export had the same fault. It now compares its records with a list, and continues from the first difference, so a tenant that changes loses that progress.

## Mirrors and directories

`import --delete` compares with one list, and not with a request per key: the list has hashes and attributes, and its versions make each delete conditional, so a client's later write survives.
A merge of the sorted input with the list would need no memory, but neither a file nor a directory's walk is in key order.
Unchanged records enter the checkpoint without their version, which may be of an earlier generation and would then look like a restore.
The first version also took files, and an independent test lost keys with it twice. An export keeps its prefix and an import adds one, so the obvious pair of commands replaced `www/` by `www/www/`.
Without the prefix it would have deleted the rest of the tenant. So only directories are mirrored, and the prefix must be named. And a symbolic link protected the keys below it only if the patterns selected the link itself.

An export to a directory refuses keys that cannot be files, instead of escaping them, because an import would not restore such a name. It never updates an existing tree, which would need the same care about deletions.

20,000 files with 153 MiB, once each, on a machine with a load of 135: an import took 10.5 s, an unchanged one with `--delete` 2.4 s, and one that deleted 2,000 keys 2.0 s.
The export of the rest took 7.8 s to a directory, including a sync of the shared filesystem, and 2.2 s to a file.
