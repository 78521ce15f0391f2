# Billions of keys without puts

## The problem

The required size is 2 billion keys on 600 storage nodes, and the largest run had 102 million. Three things prevented a larger one.

- Puts would take 70 minutes and 750 core-hours, even at three times the best measured rate of 158,000/s (calculated).
- `certkv bench` kept 100 bytes per key, and stopped at 2^30 keys.
- `experiments/large-index` fills offline, but holds all hashes of a group in memory, hashes every key of the cluster on every storage host, and writes full references without chosen
  prefixes or hints. Its keys are ones that `bench` never reads, so a wrong fill would not show. It stays for its measurements of the migration and of compactions.

Duplicate values would make the fill trivial, but would shrink the reference lists, and so hide the costs that the run is meant to find. Every key has its own 8 bytes.

## The generator

A preloaded value is a bijection of the key's number. A key gets a history just before its first write is sent, and that history starts with the preloaded put.
A get looks for the history **after** its answer has arrived. If there is none, no write had begun, and the ordinary checks run on a temporary history. So there is one checker, also for lists.

| question | options | choice |
|---|---|---|
| Who writes a key? | Divide each tenant's keys, and let all generators read all; or give each generator whole tenants | Whole tenants, as before. A read or a list of another generator's key could not be checked for staleness. The busiest of 40,000 tenants has 9% of the traffic with `tenant_zipf` 1, and 1.3% with 0.7, which the workload uses. |
| Popularity | An alias table costs 8 bytes per key; `math/rand` needs an exponent above 1 | An alias table of tenants, and rejection-inversion for the rank within one. Workloads without derived values keep their table, so their schedules do not change. |
| The preloaded version | Derive it; or leave it unknown | Unknown, so that the mode also works after a preload by puts. The cost: `bench` does not notice if the first overwrite of a key has a lower version than the fill. The fill's test checks that. |

## The fill

All keys are numbered in the order of their index keys. A group is then an interval of numbers, found by binary search. The chosen prefix of a body is a permutation of its number modulo 65,536,
so a storage node enumerates its own bodies. With placement by hash, each host would have had to hash all 2 billion values.

- **Heads** are generated in order, 262,144 per table, on all cores.
- **References and hints** are in the order of keyed sums. They come from the product's `SecondaryEncoder`, go into one file per first two bytes, and each file is sorted in memory into one table.
  References alone could be generated in order, prefix by prefix, but that hashes every key twice and depends on their layout.
- **Usage** is in the journal, whose records carry log indexes, and replicas stop at different entries. The older tool appended to the last record that had changed a tenant. Here the rows get the unused index 0,
  and every record's last version rises by the same number. Both give the same bytes wherever a replica stopped, unless a checkpoint of the journal falls between two replicas, so the fill refuses a journal that is near one.
- **Page checksums** are written with the tables. Without them every replica would start as diverged, and scrub first.
- **Routes** are moved to equal key counts while the ranges are empty, which took 0.3 s for 3 groups. Creating 40,000 tenants took 5.5 s.

Wrong guesses:

- A control node's `map` file looked like a source of the placement that needs no stop. It is saved only when groups or addresses change, so the map comes from a stopped root replica.
- A new local cluster looked empty, and the fill insisted on that. Its readiness probe leaves an unreferenced body. The fill now skips bodies that exist, and adds to the last version.
- The first rehearsal ended 53 s after the loss of a domain, with no repair begun: a whole domain has four times the repair delay.
- In it, the 8 s stall of one group took all 2,048 connections of each generator, and the schedule lagged by 1.5 s at p99. `large-run.sh` now allows 32,768.

## Measurements

10 million keys of 37 bytes, on 4 reserved cores of a shared machine, three runs each. Steal time was at most 0.8 s on all 32 cores together.

| | wall time | CPU time | peak memory | disk |
|---|---|---|--:|--:|
| one index replica | 10.3, 12.2 and 11.2 s | 36 to 42 s | 134 MiB | 119 bytes per key |
| one storage node, which uses one core | 16.4, 17.3 and 16.0 s | 17 to 18 s | 634 MiB | 54 bytes per body |

**Extrapolated** linearly: a replica of 133 million keys takes 2.5 minutes on 4 cores, and 15.8 GB. The sort files are about 5 GB, and are removed as their tables appear. Memory grows by about 30 MB per core.
Six storage nodes of 10 million bodies take 50 s on 2 cores. The measured files fitted in the page cache, and a disk must sustain about 150 MB/s for these times.

## Checks

The test of `scripts/scale/fill-cluster` fills 80,000 keys in 3 groups, scrubs, and runs two shards through the loss of a storage node. It failed with each of three planted defects:
no hints (the scrub's audit), other versions on one replica (its digests), and no rise of the last version (an overwrite got version 1 after 3,521).

`large-run.sh` ran three times on one shared machine, with 2 million keys of 40,000 tenants, 6 control nodes, 12 storage nodes, 3 gateways and 2 generators, as 17 hosts that each filled their own nodes.
Each time the cluster was healthy within 35 s of its start, with exactly 6 million copies and every tenant's usage, and `certkv reconcile` found nothing missing. The load was 2,000 requests/s and 100 Go clients,
through a gateway's crash, an 8 s stall of a group and the loss of a domain. The latencies of these runs mean nothing.

| run | wrong answers | failed `bench` requests | failed calls | repair of the domain's 1 million copies |
|---|--:|--:|--:|---|
| 95 s on shared cores | 0 | 69 | 0 of 147,146 | not begun |
| 205 s on shared cores | 0 | 65,115 | **113** of 193,597 | unfinished |
| 130 s on 6 reserved cores, with a repair delay of 8 s; 1.1 of 32 cores stolen | 0 | 78 | 0 of 218,332 | 32 s |

The second run collapsed as its repair began. In the same seconds the host stole 13 cores, and other work raised the load average to 270, so the cause is not isolated. The third run did not repeat it.

In the third, **the two replacements of index voters had not begun their snapshots after 66 s**, with only 84 MB each. After a restart without load they took under 15 s.
The likely cause is the scrub that precedes a snapshot, at the floor of the background budget. That share was not recorded; `record-metrics.py` now records it.

## What the filled state does not represent

- All tables are in the last level, without the garbage and upper levels of a written index. Lookups and the first minutes of compactions are at their best.
- Values have 8 bytes, so repair moves records, not bytes. No such run tests 180 TB.
- Consecutive bodies of a segment belong to different placement groups. Real puts come in runs of up to 64, which repair reads more cheaply.
