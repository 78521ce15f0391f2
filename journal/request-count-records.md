# Request totals in one record per log entry

## Problem

Every 500 ms the root group commits the requests of each active tenant, and all five replicas rewrote one Pebble record per tenant at the same moment.
Ablations on 33871786 showed that this caused about half of the get p99 (ms, without writes, replicas on shared cores):

| rate | unchanged | without those records | without reports |
|--:|--:|--:|--:|
| 40,000/s | 12.6 (10.0-13.4) | 5.2 (3.9-6.1) | 3.3 (3.1-3.4) |
| 5,200/s | 5.2 (4.5-6.2) | 2.8 (2.7-3.0) | not run |

With one tenant, the p99 was 2 ms at 40,000/s. The ablation loses the totals at a restart. A real design must also write the same bytes on every replica, whenever each restarted, because scrubs compare digests.

## Options

| option | result |
|---|---|
| Store each entry's increments, and all totals every N entries | One stall in N remains, and it is larger. A salvage that mixes replicas can count twice. Not built. |
| A ring of 32 records with each entry's new totals; a tenant's own record is written when its last row leaves the ring | A burst of 40,000 tenants is written in one entry later. Not built. |
| The ring, and each entry writes the own records of the changed tenants in one of 32 shards | Built, and gained nothing (`experiments/request-totals/per-tenant-checkpoints.patch`, against 8e733cf7). |
| The ring, and each entry writes one shard as one record, if it has changed. Totals are sorted columns, not a hash map. | Chosen (`control/root/totals_shards.go`). |

**Wrong guess: that checkpoints of single tenants would write 32 times fewer records.** That holds only if the same tenants are active in every entry. Under a Zipf load at 20,000/s, we estimate
3,500 tenants per entry, but 30,000 in 32 entries, so a shard has a quarter of an entry's records. The profile showed the same time in Pebble's commit, and more in the state machine:

| share of the control nodes' CPU time | before | own records in shards | chosen |
|---|--:|--:|--:|
| `Machine.Apply` | 3.9%, 4.0% | 4.6% | 2.0% |
| Pebble's commit | 1.6%, 1.4% | 1.6% | below 0.5% |

The first design also left two cold hash lookups per row: the totals, and the tenant directory. Rows arrive sorted, and a tenant with totals exists, so one binary search in a dense column now replaces both.
The packed checkpoints and that search were timed only together.

## Result

One commit with and without the change, on two clusters of 13 nodes that share 3 cores and are loaded in turn from 3 others. `small` without writes and lists, 20,000 gets/s over HTTP, every answer checked, no error.
Each cell lists the runs in order. CPU times are µs per get, and steal time is in ticks of 10 ms on the 6 cores.

| 40,000 tenants, 160,000 keys, 12 s | before | after |
|---|---|---|
| get p99, ms | 22.8, 9.6, 8.8, 9.2, 8.5 | 6.8, 7.0, 6.3, 5.4, 5.0 |
| control CPU | 24.0, 16.6, 16.8, 19.5, 16.0 | 16.6, 14.9, 14.9, 14.1, 13.4 |
| gateway CPU | 28.7 to 30.8 | 28.7 to 30.1 |
| client CPU, s | 7.0 to 7.6 | 7.0 to 7.3 |
| steal | 263, 129, 134, 99, 117 | 208, 149, 137, 114, 100 |

| 10 tenants, 5,000 keys, 5 s | before | after |
|---|---|---|
| get p99, ms | 5.1, 5.8, 5.8, 6.4 | 4.8, 35.3, 89.1, 5.4 |
| median of each second's p99, ms | 4.8, 6.1, 5.4, 5.4 | 4.9, 7.5, 5.1, 5.0 |
| control CPU | 12.0, 14.0, 13.4, 12.1 | 13.2, 13.3, 12.2, 11.7 |
| steal | 58, 366, 210, 77 | 132, 440, 147, 73 |

With many tenants, the median p99 fell from 9.2 to 6.3 ms, which is close to that of few tenants here, and not to half. The control nodes' CPU time fell by 11%; the profile explains only 3 to 4 points of that.
With few tenants the medians are equal. The two long stalls were not traced. An earlier series on the same busy machine had such stalls in both versions (47 and 134 ms before; 54, 82 and 146 ms after).

## Bounds

- The store has 32 recent records and 32 checkpoints. If all 40,000 tenants are active in every entry, that is about 25 MB (calculated), and a restore took 0.3 s on a loaded machine (`BenchmarkRequestReports`).
- Rows hold totals, not increments, so a salvage with missing or outdated records can lower a count, and reports that, but these records never count a request twice.
- The records of single tenants from before level 3 stay until their tenant is purged. So the upgrade needs no migration.
- A record is a `RequestCounts` message with one column per counter. A further counter is a further column, from the feature level that adds it, and `DecodeRows` must then take an absent column for zeros.
- A tenant's first request moves a part of its shard in memory, up to 60 KB with 40,000 tenants. With millions, the shards need pages.
- The leader's affinity planner (0.7% of the CPU time) and the sort for the busiest tenants (0.5%) remain.
