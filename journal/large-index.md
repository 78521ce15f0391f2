# An index larger than memory

## Block cache

A lookup needs a table's filter and index blocks, about 2 bytes per key (calculated). Random lookups in a store of 12 million keys and 17 layers, CPU µs each, one run on a busy machine:

| block cache, bytes per key | 22 | 4 | 2 | 1 |
|---|--:|--:|--:|--:|
| with the last level's filters | 68 | 67 | 69 | 213 |
| without them | 53 | 46 | 73 | 202 |

The guess was that the last level's filters cause the cliff, and could be skipped. They do not. A node that leads one group of 133 million keys and is the standby of another had 1 byte per key.
The default cache now grows by 1/64 of the node's tables, which is about 4 bytes per key there. A share of the machine's memory was rejected: it would also grow the heaps of small clusters, which gain nothing.

A first run took over 350 µs at every size, because the store had more tables than the 1,000 that Pebble keeps open. A compacted group of 133 million keys has a few hundred (calculated).

[index-format](index-format.md) has later measurements of the filters, with fewer layers, and removes the limit on open tables.

## A restarted leader

A preferred leader took its group back 2 s after it answered, by when it had been [warmed](cold-leaders.md) with at most 8,192 keys. The delay is now 1 s per 256 MiB of the store, up to 2 minutes.
Its effect was not measured.

## Not changed

The scrub reads through the page cache, and drops each table's pages first. The cost of that with an index larger than memory was not measured.

## Filling a cluster

`experiments/large-index` first added keys under tenants of their own, so the workload read only a small, cached part. The added keys now lie between the workload's.
