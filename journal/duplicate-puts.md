# Writes without an upload

**Problem.** Redeploying a site with 1% changed sent every byte to the gateway, and from there to three storage nodes.

**Design.** The gateway asks the tenant's index groups for a live key with the hash. The search seeks to `hash | tenant id` in the reverse index, so it reads
no other tenant's reference. Members then pin, re-hash and sign as for any put. Reusing the source's witnesses would race collection. Asking the storage
nodes directly would save the search, but reveal other tenants' values.

## From which size a put searches

One client, 3 control and 3 storage nodes on 8 cores of a busy machine. Two builds, alternately, three times; medians of the cluster's CPU ms per put.
Nothing is batched at this rate, and idle work is included.

| size | new, no search | new, search | duplicate, no search | duplicate, search |
|---|---|---|---|---|
| 16 KiB | 6.3 | 9.5 | 6.4 | 7.0 |
| 64 KiB | 7.4 | 9.4 | 7.2 | 6.6 |
| 256 KiB | 11.5 | 12.5 | 13.1 | 10.8 |
| 1 MiB | 22.8 | 26.3 (worst 28.0) | 23.8 | 16.2 (worst 16.8) |
| 4 MiB | 51.0 | 49.9 | 57.5 | 31.7 (worst 34.2) |

A search costs about 2 ms. It pays at 256 KiB if half of all puts are duplicates, and at 1 MiB if a quarter to a third are. The threshold is 1 MiB.
The latency of a new 1 MiB value rose from 13.7 to 15.5 ms. The cost under load was not measured.

## Smaller values

A redeploy writes the same keys again, so from 16 KiB a put looks up its own key. That shares the messages of the gets' lookups, which a search cannot, and adds one
round to the put. On a site of 206 MB in 3,000 files, 1.5 MB of them changed, plain puts of all files then sent 32 MB to the storage nodes (one run).
On a paced gateway that round raised the p99 of small puts from 41 to 43.5 ms (one pair), so a put of up to 64 KiB skips it in the last 4 ms before a round of stores.
The site's files below 1 MiB would have sent 399 MB (computed). The same bytes under a new key are still sent below 1 MiB; searching whenever a tenant's recent
searches have matched would cover that, at 2 ms of CPU for each, and was not built.

## Import

3,000 files with log-normal sizes had 206.4 MB. After 30 of them (1.22 MB) changed, the command wrote 2.37 MB instead of 207.5 MB, in one run. On loopback it
was no faster: 1.7 s against 1.3 s. A miss costs a search and a log entry, because only the log knows whether an earlier attempt succeeded.
So after 64 misses in a row, an import tries only one in 16 small values.

On another site of 203 MB with 1.5 MB changed, the storage nodes received 609 MB for the first import, 4.6 MB for the second, and 479 MB for plain puts of all files
(one run). Most of its bytes are in files below the threshold, so only clients that put by hash avoid the transfer.

## Other operations

Medians on the same cluster, in ms.

| | 1 KiB | 25 MiB |
|---|---|---|
| put | 16 | 98 |
| copy | 16 | 50 |
| put by hash | 8 | 50 |
| renewal | 3 | 2 |

A foreign hash took 0.91, 0.86 and 0.89 ms, and an unknown one 0.96, 0.75 and 0.92 ms (300 requests each, alternately).

A delimited list took 2 ms for 100 keys, and 197 ms for 200 groups of 100 keys: the gateway makes one call per large group. Seeking in the index would avoid that.

Deleting 100 keys by prefix took 10 ms, and 19,900 took 0.66 s. The first design sent only the prefix. A delayed attempt would then list again, and delete
puts made after the acknowledgement, so the clients send the listed versions.

## Smaller values under new keys

That search is now built. One in 32 of a tenant's puts above 64 KiB searches after its lookup has missed, and each match allows 4 more searches from 16 KiB on.
Share of the bytes that reached storage nodes when 100 values (10 from 1 MiB) were put again, one run:

| | 1 and 8 KiB | 16 and 64 KiB | 256 KiB | 1 and 4 MiB |
|---|--:|--:|--:|--:|
| same keys | 100% | 0 | 0 | 0 |
| new keys, before | 100% | 100% | 100% | 0 |
| new keys, after | 100% | 100% | 27% | 0 |

A put of up to 64 KiB starts no sample, because a search can cost it a round of stores. Below 16 KiB a body is always sent: a renewal needs a lookup and three disk reads.
