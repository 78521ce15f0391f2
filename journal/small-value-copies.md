# Copies of small values beside the head

**Problem.** Lookups share messages, but a fetch from one of 600 storage nodes never does. A value that arrives with its head needs no fetch.
Bodies must still be certified on storage nodes, so any such copy is redundant.

**Decision.** An index leader caches values of up to 8 KiB in memory, by tenant and hash. A gateway offers what it puts or fetches with its next request to the group.
A lookup has 4 bytes of the hash that the gateway has cached for the key, and the leader returns the value only if the head differs. For that, gateways cache small values by key.
The gateway verifies a copy, and fetches if it is wrong or absent.

The rival stores values of up to 2 KiB as the last field of the head, where digests, snapshots and range moves cover them:
`experiments/small-values/values-in-heads.patch`, against 9a974ad and followed by `make generate`.

## Comparison

Operations per CPU-second, alternately, on 6 cores of a busy machine. Few runs of any variant met the latency limits. Compare only within a row, since other changes landed between rows.
`spread` has 2,000 tenants and 300,000 keys here, on 90 storage nodes, 12 control nodes and 2 gateways, at 10,000/s. Gateway caches of 32 MiB hit 7%. The leader's cache was a prototype with a limit of 2 KiB.

| case | neither | in the head, 2 KiB | in the head, 1 KiB | leader's cache |
|---|---|---|---|---|
| `spread`, everything fits the control nodes' memory | 2,123, 2,125, 2,173 | 2,373, 2,534, 2,306 | | 2,530, 2,410, 2,288 |
| `spread`, control caches of 8 MiB, page cache evicted every 250 ms; heads alone fit the memtables | 2,121, 1,964, 2,092 | 2,265, 2,042, 1,985 | 2,144, 2,608, 2,263 | 2,126, 2,066, 2,018 |
| the same with memtables of 2 MiB, so that no variant's index fits | 2,063, 2,329, 2,329 | 2,116, 2,121, 2,089 | 2,064, 2,218, 2,089 | 2,332, 2,262, 2,181 |
| `writes`, default cluster, 15,000/s | 6,515, 6,828, 6,560 | 5,357†, 6,856, 5,998 | 6,061, 5,777, 5,975 | 6,329, 6,292, 6,081 |
| `writes`, 12,000/s | 6,028, 7,214, 5,881 | 5,724, 6,331, 5,629 | 6,373, 6,413, 6,138 | 7,460, 6,320, 5,643 |
| index tables of `spread`, all replicas | 282 MB | 1,285 MB | 760 MB | 282 MB |

† 14,100 requests failed or were not sent, while four other clusters were preloaded on the same disk. The cause was not traced, and five further runs had no error.

The wrong guess was that values in the index would win once nothing fits in memory, with one disk read instead of two. Storage and gateway CPU did fall by 115 µs per request,
but control CPU rose by 150 µs. The likely reason is that a larger index has fewer heads in each cached block. It would also lengthen every snapshot, scrub and move.
A cache that misses costs nothing measurable, and one that hits can take larger values.

## The product

With the limit of 8 KiB and default control caches, which hold all values here. `spread` has 100,000 keys.

| workload | without | with the leader's cache | ratio of the medians |
|---|---|---|--:|
| `spread`, 17% gateway hits | 3,070, 3,592, 3,823 | 4,514, 4,236, 4,611 | 1.26 |
| `small`, default cluster, 25,000/s, 36% hits in a gateway cache of 8 MiB | 10,849, 14,086, 11,849 | 16,236, 15,777, 16,601 | 1.37 |
| `writes`, 12,000/s | 8,328, 8,200, 6,922, 7,038, 6,671, 7,296 | 7,041, 7,771, 6,812, 6,590, 7,161, 6,613 | 0.97 |

With default caches, 300,000 keys and no affinity, 7f14e0e gives 4,911, 4,597 and 4,602 on this `spread`, and 33f4980 gives 2,170, 2,231 and 2,119, all within the limits.
That is 2.1x of all changes together, against a target of 3x. Of the remaining 214 µs, control nodes take 92 and storage nodes 63, although the leaders hold most values.

**Limits.** The gain needs the small values that gateways miss to fit a third of the leaders' `--cache`; with 2 billion keys and the default they do not.
A new leader starts empty, so storage nodes must be sized for no hits. Two keys with one small value now have two entries in a gateway's cache.
