# Request counts for billing

## Problem

Gateways had only totals over all tenants, in memory. Billing needs each tenant's requests and bytes, durably, with 40,000 tenants and 60 gateways.

## Where the totals are

Only the last option was built. The others' figures are computed for the worst case, in which every gateway serves every tenant in each 5 s.

| option | cost |
|---|---|
| a Prometheus label per tenant | 2.4 million series, and a restart loses what was not scraped |
| a file on each gateway | gateways get state, and a reader needs all 60 |
| counters in the index groups | range moves must carry them, and they share the log with puts |
| one root entry per gateway's report | 34 MB of log, and 60 applies on every replica |
| **the root leader merges reports, and answers them at the commit** | one entry of 560 KB |

A gateway repeats a report until it is answered, and the root group stores each gateway's last sequence number with the totals, so nothing counts twice.
A gateway whose machine crashes loses what it had not reported. Preventing that would put a durable write into every get. A [killed process](bugs/kb54-killed-gateway-loses-request-counts.md) leaves its counts to the next.

`BenchmarkRequestReports` runs the worst case in one process, without the network: merging takes 539, 568 and 611 ms of the leader's time per interval,
and applying 96, 99 and 106 ms on each replica. Other root commands wait for that apply. An earlier single run gave 310 and 67 ms; the machine was shared.

## Counting a request

`BenchmarkAdd` on one core, alternating, in ns:

| structure | 1 tenant | 40,000 tenants, uniform |
|---|---|---|
| 64 shards, each a map into a slice of rows (`b976703`) | 35, 60, 37 | 352, 243, 396 |
| **65,536 slots of one cache line, indexed by the tenant's serial number** | 37, 46, 49 | 119, 156, 178 |

The guess for the map was 30 to 60 ns, which ignored its dependent cache misses. Tenants that share a slot evict each other into a map.

## On a cluster

Six control nodes and 4 gateways on one machine, with the sharded map, three runs each:

| | 1 tenant | 40,001 tenants |
|---|---|---|
| first page of `GET /v1/admin/usage` | 2, 3, 4 ms | 99, 48, 58 ms |
| `certkv tenant usage --json` | 20, 15, 25 ms | 1.26, 1.15, 0.81 s |
| `certkv status` | 17, 19, 33 ms | 27, 17, 17 ms |

The sums were exact after 40,000 puts and 1,000,000 gets during which the root leader was killed, and after 50,000 more gets and a restart of every node.

The busiest tenants come from the top 200 rows of each entry of the last minute, so their counts are lower bounds.

## The stall every 6 s

With the workloads' 40,000 tenants, `small` and `mixed` had a get p99 of 100 to 300 ms. A timeline of each process's CPU time, in slots of 230 ms, showed five control nodes that took
300 to 450 ms each, every 6.2 s. The first guess was memtable flushes, but the period was that of the reports. It had gone unnoticed because most measurements used at most 4,000 tenants and lasted under 6 s.
`BenchmarkRequestReports` also omits the store's checksum, which reads each record that an entry replaces.

| change | CPU time of a root replica per entry |
|---|---|
| before | 300 to 450 ms, on a virtual machine with 5 server cores |
| The leader sorts the rows, and the checksum reads them through one iterator. The two were not timed apart. | About 80 ms in a profile on that machine, and 55 ms on another. It was still 300 ms in the first minute after a restart, for an unknown reason. |
| Gateways report one of 11 partitions of the tenants every 500 ms of the wall clock, and the leader merges for 250 ms. | 12 to 25 ms on a busy host, from the timeline. No backlog builds up, but the sum rises: the partitions were by serial number, so their records lay apart. |
| Partitions are ranges of ids. | 9 ms in one profile, which is 2% of all CPU time on `small` at 50,000/s. |

Reporting quiet tenants less often would divide the work by about 8 (calculated). It was rejected, because a killed gateway would lose more than the documented 6 s of counts.
One record per entry in place of one per tenant would remove most of the rest, but changes the stored format.
Gateways whose clocks differ by over 250 ms share no entries, which costs log space and no counts.

## Keys of bulk requests, and byte-hours

A bulk put of 1,000 keys was billed as one write. The old fields had to keep their meaning, so the totals gain the *further* keys of each bulk request, and the API adds them to the request counts.
Totals from before feature level 3 thus need no migration, and a column of zeros is omitted, so entries below that level are byte for byte those of 33871786.

| where a gateway counts the further keys | `BenchmarkAdd` with 40,000 tenants, 3 alternating runs on a saturated host |
|---|---|
| before | 90, 196 and 184 ns |
| three more fields in every slot (176 bytes in place of 128) | 170, 292 and 298 ns |

The guess had been 10 ns. So the further keys have overflow slots of their own, whose kind takes the unused half of the report number. The file keeps its layout, and a killed gateway's counts survive the upgrade.
With that, 3 alternating runs gave 234, 231 and 162 ns against 158, 216 and 197 ns before, and for one tenant 94 to 114 ns against 85 to 91 ns.

Byte-hours are samples. Every 5 s of the root group's clock, its leader measures one of the 11 partitions and bills it for 55 s, so no entry has all tenants.
A replicated cursor for exactly-once sampling was considered and is unnecessary: a new leader's clock continues from the last entry, and it starts with the next turn. A failover can thus lose one sample, and never repeats one.
Integrating in each index group's apply would be exact, but would add work to every write and have to follow range moves.
