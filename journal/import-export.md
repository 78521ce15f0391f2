# Import and export

## Format and resumption (reasoned, not measured)

| option | verdict |
|---|---|
| tar with extended headers | No base64, but keys such as `..` and `a//b` are unsafe as member names. |
| one JSON array | What wrangler reads, but it cannot be appended to after a crash. Import accepts it. |
| JSON Lines of wrangler's records | Chosen. The partial file is its own checkpoint, and a hash per record finds a damaged tail. A closing marker exposes a file cut at a line boundary. |

Import reads its input twice, so that a bad record changes nothing. The first pass also yields the total for the progress
bar and a digest that names the checkpoint. Results are consumed in input order, so the checkpoint is one number.

## Speed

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
