# Scale of release 0.1.0

certkv was run with 600 storage nodes and 30 control nodes in 6 domains. No run had a wrong answer or lost an acknowledged write. It sustains twice the required rate,
and loses a node or a domain at the required rate without a failed request. It **missed the p99 limits in every run on separate machines**, whose network exceeds the limit for gets by itself.
Each figure is from one run, unless a range is given. [Capacity](../docs/capacity.md) turns them into a deployment.

## Setup

| role | virtual machines (AMD EPYC) | processes |
|---|---|---|
| storage | 60 of 4 cores | 600, with 16,384 placement groups |
| control | 30 of 4 cores | 30, with 30 index groups |
| gateway, outside the 6 domains | 50 of 4 cores | 50 |
| load generator | 2 of 8 cores, 18 of 4 | 20 shards of `certkv bench`, which does not retry |

The workload is `small` with 6 million keys and 40,000 skewed tenants, because this network cannot carry `mixed` at the rate. The cluster held over 62 million keys, most of them unread,
and 70 to 80% of the gets missed the gateway cache.

The network is a tunnel that runs on the machines' own cores and takes over half of their busy time. An idle round trip takes about 2 ms, so no delay was added.
Processors differ by up to a factor of 2, and the hosts steal CPU time.

## Throughput and latency

| target | result | |
|---|---|---|
| 320,000 requests/s for 5 minutes | 299,200 reads and 20,800 writes per second for 340 s, no error; 114 server cores | met |
| within the p99 limits | get p50 30 ms, p99 106 ms; put p50 47 ms, p99 126 ms | **missed**: the network |
| twice that rate | 640,000/s for 2 minutes with `tenant_zipf` 0.7, no error; get p50 136 ms, p99 492 ms | rate met |
| | 628,000/s for 2 minutes with the standard skew | the busiest tenant's only generator could not send 57,000/s |
| at least 80% of linear | 93% at twice the machines, 79% at five times | **missed** narrowly |

`probe-network` only forwards messages along the three hops of a get that misses the cache, so it shows the network's share:

| load | probe p50 and p99 | get p50 and p99 |
|---|--:|--:|
| none (12 gateways) | 7 and 13 ms | |
| 320,000/s | 20 and 88 ms | 30 and 106 ms |
| 320,000/s, each tenant routed to 5 of the gateways | 10 and 142 ms | 14 and 63 ms |

The tunnels queue under the load's own packets. Routing by tenant raised the cache hits from 25% to 63% and removed a fifth of the gateways' packets; in that run 18 of the 20 generators
saw a p99 of 34 to 50 ms, and two that shared gateways 460 and 640 ms. These runs cannot show whether a real network meets the limits.

Saturation, measured for 15 s with 2 million keys and `tenant_zipf` 0.7:

| machines | storage, control, gateway processes | correct/s | server CPU per request | cache hits | gateway packets per request | packets/s per gateway |
|--:|---|--:|--:|--:|--:|--:|
| 32 | 120, 6, 10 | 208,000 | 159 µs | 34% | 4.1 | 86,000 |
| 64 | 240, 12, 20 | 386,000 | 182 µs | 26% | 4.7 | 91,000 |
| 160 | 600, 30, 50 | 824,000 | 208 µs | 22% | 5.4 | 89,000 |

A gateway's machine carries the same packet rate at every size, so packets per request bend the curve. With more nodes, fewer requests share a message; and each gateway caches for itself,
so more gets reach a storage node. The generators' machines were about 80% busy in the two smaller runs.

Puts alone saturated the storage machines at 158,000/s. Up to 5 nodes at a time then missed heartbeats, and all recovered within 15 s of the end.
With `large`, 20 storage machines with one node each accepted 1.18 GB/s of puts, which is 176 MB/s into each node and 175 MB/s out of each of 20 gateways.
At 8,000 requests/s they served 690 MB/s of gets. Neither was pushed to saturation.

## Repair storm

| | 600 nodes, `small` at 320,000/s | 21 nodes, `large` at 8,000/s | 21 nodes, `small` at 32,000/s | target |
|---|---|---|---|---|
| the destroyed node held | about 330,000 bodies, 0.1 GB | 315,432 bodies, 29 GB | 10,027,648 bodies, 5 GB | |
| gets that missed the cache | 75% | 60% | 77% | half |
| detection | 3 s | 3 s | 3 s | |
| repair delay, as set | 8 s | 10 s | 10 s | |
| decision to all copies | 4 s | 24 s | 17 s | 30 s: met |
| failed requests | 0 | 0 | 0 | 0: met |
| get p99 before and during (median second) | 91 and 110 ms | 35 and 34 ms | 31 and 51 ms | at most 25% more: met, but **missed** with 10 million bodies; the limits: **missed** |
| control cores before and during | 25.2 and 27.2 | 2.10 and 2.05 | 3.07 and 4.59 | at most 10% more: met, but **missed** with 10 million bodies (50%) |

On the small clusters (6 control nodes, 10 gateways), the node was a member of 510 of the 512 placement groups, and kept its bodies on a memory file system, because no disk had room for 29 GB.
The first two columns were run with repairs that did not [wait for their fence](scale.md#the-storms-repeated), which takes about 1 s.

With 10 million bodies, the storm is as large as at full size, but the load and the control layer are a tenth and a fifth of theirs:

- **Control CPU.** Each of a placement group's 3 members lists its references: 32 million in all, for 26 CPU seconds. A profile attributes the rise to these scans. Beside the 25 cores of peak load, it would be 6% (extrapolated).
- **Latency.** Three storms raised the median second's get p99 by 0%, 65% and 72%, and that of writes by 17% to 68%. Without any repair, get p99 drifted by up to 50% in the same runs, so the size of the rise is uncertain.
  Scans alone added 4 to 11 ms. The copying tripled the storage nodes' CPU time.

Large bodies were copied at 1.3 to 2.0 GB/s, or 65 to 100 MB/s into each of 20 nodes, and small ones at up to 980,000 per second.
A 900 GB node in 10 minutes needs 1.5 GB/s, which is 18 MB/s into each of 82 nodes (met by extrapolation).

![Latency and repair progress in the storm on 600 nodes](scale/repair-storm.svg)
![Latency and repair progress in the storm of 29 GB](scale/large-storm.svg)

The peak before the fault is that of one of the 6 generators, on whose machine a status command had just run.

![Latency and repair progress in the storm of 10 million bodies](scale/small-storm.svg)

## Lost domain, restarts and power loss

All ran at 320,000 requests/s. A domain has 100 storage and 5 control nodes.

| fault | result | |
|---|---|---|
| A domain is cut off for 25 s | No request failed. The worst second had a p99 of 0.73 s. No group was degraded 47 s after the heal. | service within 2 s: met |
| A domain is destroyed | No request failed. p99 was at most 0.70 s at the failover, and during the repair at most 0.62 s for gets and 1.5 s for writes. About 34 million copies were rebuilt, and no group was degraded 52 s after the decision. 1 million written keys read back correctly. | met |
| Every control and storage node restarts, in 155 s | 1 of 54 million requests failed; restarts on different machines overlapped. Get p99 was at most 0.47 s. No group was degraded about 10 s after the last restart. | met |
| The same with the gateways | 0.01% of the requests had their connection reset, by [faults of the shutdown that are fixed](gateway-shutdown.md#resets-under-load); that was verified with 10 gateways (below), and not with 50. Another 0.004% got 503, while some leaders still ran code with a [fault that is fixed](cold-leaders.md#a-re-elected-leader-sent-snapshots). | nothing lost: met |
| All servers lose power within 4 s and start at once | All nodes were registered within 10 s of the start, and no group was degraded after 43 s. The generators' connections hung for their 15 s timeout. 858,000 written keys read back correctly. | met |

- A leader [keeps its successor's caches warm](cold-leaders.md). With control disks limited to 700 operations/s and an empty page cache, a failover took 0.5 s with that, and 20 s without.
- The repair delay was 8 s, and a silent domain waits four times that. The heal of the partition began a needless repair of 5,300 placement groups; that is fixed, and was tested only in simulation.
- While the destroyed domain was rebuilt, `status` reported up to 7,128 missing bodies for 6 s, by a [fault that is fixed](missing-bodies.md) and was retested only on one machine. No get failed.
  The run ended 75 s after the decision, before the domain's voters were replaced.

Two runs on 20 storage nodes, 6 control nodes and 10 gateways, with 10 million keys, complete the picture:

| fault | result |
|---|---|
| A domain of 1 control and 4 storage nodes is destroyed at 32,000/s | No request failed, and the slowest took 2.03 s. The decision came after 43 s. All copies were back 15 s later, and **all 4 groups had 5 voters again 34 s after the decision**; an index group had 3.4 million keys. 240,718 written keys read back correctly. |
| A gateway restarts every 3 s at 64,000/s, and all control nodes pause for 1.3 s three times | No connection was reset, although one gateway stopped with 1,336 handshakes in flight. During one pause, the remaining gateways reached their limit of requests and refused 42,036 with 503. |

![Latency and repair progress after the loss of a domain](scale/domain-loss.svg)

## 635 machines

Each of 600 storage nodes had its own 1-core machine, with 30 control nodes and 4 gateways. The cluster was ready within 5 s of the start command.
A map change reached all 630 nodes within 163 ms, including clock error (target 1 s: met). At 10,000 requests/s there was no error, and p99 was 23 ms for gets and 40 ms for puts.
A gateway then had 1,233 open files, two control nodes 481 and 1,067, and a storage node 59.

## One machine

These ran with 30 control nodes on a 32-core machine: on 16 or 20 busy, shared cores, or on 20 otherwise idle cores where "quiet" is stated.

| | 600 storage nodes, 30 index groups | 1,000 storage nodes, 60 index groups, 7,950 routes | target |
|---|--:|--:|---|
| `cluster up` is ready | 6 to 14 s; 5.8 s when quiet | 21 s, before the moves | 60 s: met |
| memory (PSS) | 7.4 to 7.8 GiB | 16.6 GiB | 16 GiB at 600: met |
| idle CPU, control + storage | 0.45 + 0.25 cores when quiet; 1.01 to 1.16 in all on overloaded cores | 0.65 + 0.57 cores | 1 core at 600: met when quiet |
| root leader's process, idle | 0.12 cores when quiet | 0.23 cores | 0.5 cores: met |
| a map change reaches every node | 25 ms | 33 and 39 ms for two route changes | 1 s: met |
| 40,000 tenants are created | 4.1 s | not run | 60 s: met |

The memory of 1,000 nodes was measured with control heaps that grow by 50% between collections, where the default is 150%. If each of 2 billion keys had been moved once, there would be
[at most 8,000 routes](route-table.md). A `certkv reconcile` of the larger cluster overloaded the machine, and had not finished after 100 s.

A storage node with 10 million bodies opens in 6.0 s and uses 57 bytes per body (`BenchmarkRestart`; targets 15 s and 64 bytes: met).

An index group with 35.3 million keys takes **143 bytes per key** on disk, with keys of 41 bytes. Its latency was measured at 8,000 requests/s of the `small` mix over 300,000 of
those keys. 6 control nodes with 2 threads each, 12 storage nodes and a gateway shared 16 cores of a quiet machine, and the index fitted in the page cache. No request failed.

| during | duration | measured | get p99 (worst second) | write p99 (worst second) | limits of 10 and 50 ms |
|---|--:|--:|--:|--:|---|
| no background work | | 10 s | 1.8 (5) ms | 21 (21) ms | met |
| compaction of a full level 0 on all replicas | 242 s | 40 s | 2.5 (14) ms | 22 (35) ms | met |
| reconciliation of every placement group | 32 s | 20 s | 7.6 (51) ms | 25 (46) ms | met |
| a snapshot of 5 GB to an empty voter | 151 s | 40 s | 7.1 (21) ms | 23 (35) ms | met |
| a range move of 500,000 keys, with its purge | 88 s | 88 s | 5.0 (15) ms | 24 (38) ms | met |
| compaction and reconciliation together, right after a restart of every node | 57 s | 20 s | 42 (81) ms | 80 (144) ms | **missed** |

[Background work is throttled](background-work.md): scans get a quarter of a node's cores, and compactions and snapshots another quarter. A move copies about 20,000 keys/s and purges about 8,000.
After a restart, both quarters are in use while lookups miss the empty caches, and lookups wait for one of the 2 threads. Two more such runs had a get p99 of 13 and 43 ms, and one without scans 5 ms.
One quarter for all background work [met the limits](background-work.md#after-a-restart-of-every-node), but is not used, because compactions could then delay a repair.
The cause of the other rows' worst seconds was not isolated.

```sh
scripts/scale/measure-idle.py .local-cluster
scripts/scale/fragment-ranges.py .local-cluster 4000
go run ./experiments/large-index -dir large-index   # 20 cores, 30 GB of disk, about 14 minutes
```

The plots' data is in [repair-storm.csv](scale/repair-storm.csv), [large-storm.csv](scale/large-storm.csv), [small-storm.csv](scale/small-storm.csv) and [domain-loss.csv](scale/domain-loss.csv).

## Capacity as derived for 0.1.0

### Unit costs (run)

| cost | value | measured with |
|---|--:|---|
| gateway, control and storage CPU per small request | 141, 74 and 141 µs | 680 processes at 320,000/s, 25% cache hits |
| gateway packets per small request, in and out | 6.2 | the same |
| CPU per small request at twice the rate | 95, 45 and 95 µs | 640,000/s, 28% cache hits |
| gateway and storage CPU per GB/s of puts | 14 and 12 cores | `large`, 1.18 GB/s |
| gateway and storage CPU per GB/s of gets, at most | 14 and 6 cores | `large`, 0.66 GB/s, including the cost per request |
| index tables per key and replica | 143 to 155 bytes | 35 million keys of 30 to 41 bytes, without metadata |
| index directory per key and replica, with the log | 175 bytes | 15 million keys |
| lookup that misses the head cache | 29 µs | 35 million keys, in the page cache |
| insert and uniform overwrite, per replica | 46 and 77 µs | 35 million keys |
| listing one reference | 0.45 µs; 0.6 to 0.8 µs with sending, under load | 35 million keys; 3.4 million |
| storage memory and disk overhead per body | 61 and 46 bytes | 15 million bodies on a node |
| resident memory of a control node and a gateway | up to 3.6 and 1.7 GiB | default caches, 5 replicas per node, at 320,000/s |
| repair into one node | 65 to 100 MB/s | `large`, 20 nodes under load |
| a snapshot | 35 MB/s | 5 GB, a control node with 2 threads |
| a range move, with its purge | 5,700 keys/s | 500,000 of 35 million keys |
| replacing the 4 voters of a lost domain | 34 s | 3 index groups of 3.4 million keys, during the repair, under load |

A small cluster needs much less CPU per request, because more requests share each message. Do not size a large one from single-machine figures.

### Derivation (extrapolated)

Requests are assumed to have the mean stored size of 90 KB and to miss the gateway cache: 27 GB/s of reads and 1.8 GB/s of writes.
If hot values are small or cached, far fewer gateways suffice: small values alone took 45 cores.

| resource | calculation | need |
|---|---|--:|
| gateway CPU | 45 cores + 28.8 GB/s × 14 | 448 of 960 cores |
| storage CPU | 45 cores + 27 × 6 + 1.8 × 12 | 229 of 1,200 cores |
| storage disk | 3 × 180 TB / 600, or / 500 after the loss of a domain | 0.9 TB or 1.08 TB each |
| garbage between reconciliations | 3 × 1.8 GB/s × 1 h / 600, if every write overwrites | 32 GB each |
| storage memory | 10 million bodies × 61 bytes | 0.6 GB each |
| storage I/O | 300,000 / 600 and 60,000 / 600 | 500 reads and 100 fsyncs per second each |
| control CPU | 24 cores + (300,000 + 60 × 4,096) × 29 µs + 5 × 20,000 × 77 µs | 48 of 240 cores |
| control disk | 5 × 2 billion × 175 bytes / 30, or / 25 | 58 GB or 70 GB each, plus compactions and snapshots |
| index group | 2 billion / 60 | 33 million keys, 5.8 GB; a snapshot takes up to 170 s |

The control CPU assumes that every lookup misses the head cache, also the 4,096 per second that each group's standby repeats to keep its caches warm.
After the loss of a domain, its replicas are rebuilt [within 10 minutes](../journal/log-archive.md#time-to-replace-a-lost-domains-voters); until then those groups have 4 of their 5 voters.
With 64 GiB the page cache can hold most of a node's 10 replicas. Longer keys and metadata add to the index; a key is stored twice.

### A reconciliation pass (extrapolated)

In an audit, each of the 3 members lists its placement groups from 2 replicas of every index group: 12 billion references.
That is 5,400 CPU seconds and 432 GB of network traffic. At the default interval of 1 h, it takes 1.5 cores and 120 MB/s over the whole control layer.
In a repair or a `certkv reconcile`, the members share their scans, so a third of them remain.
Scans use at most a quarter of a control node's cores, so a pass takes at least 45 s, and longer if the index is not in memory.
A restart of every storage node needs up to two passes. One dead node of 10 million bodies costs [7.5 CPU seconds](../journal/shared-scans.md).

## Placement group count (simulated)

`go run ./experiments/placementgroups` places the groups on 600 nodes in 6 domains. It assumes 900 GB per node, the minimum repair rate of 32 MiB/s, and 4% of nodes failing per year.
The last three columns are the probability that some group loses all its copies when those nodes are destroyed at the same moment (200,000 trials each).
The losses from independent failures are calculated from the repair time.

| groups | per node | fullest node | node repair | independent failures, losses per year | 3 nodes at once | 6 nodes at once | a domain and 2 nodes |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1024 | 5 | +17.2% | 87.3 min | 5.5e-09 | 0.002% | 0.06% | 0.4% |
| 2048 | 10 | +7.4% | 43.7 min | 2.8e-09 | 0.006% | 0.12% | 0.8% |
| 4096 | 20 | +2.5% | 22.0 min | 1.5e-09 | 0.011% | 0.23% | 1.6% |
| 8192 | 41 | +0.1% | 12.6 min | 9.8e-10 | 0.026% | 0.46% | 3.2% |
| 16384 | 82 | +0.1% | 8.5 min | 9.4e-10 | 0.046% | 0.93% | 6.3% |
| 32768 | 164 | +0.1% | 5.7 min | 9.0e-10 | 0.097% | 1.79% | 12.2% |
| 65536 | 328 | +0.1% | 3.9 min | 9.1e-10 | 0.204% | 3.51% | 22.5% |
| 131072 | 655 | +0.1% | 2.9 min | 1.1e-09 | 0.341% | 7.03% | 38.8% |

**16,384** is the smallest count that rebuilds a node within 10 minutes at the minimum rate. More groups gain nothing against independent failures, and each doubling doubles the
probability of a loss in a correlated one, although it halves the size of that loss (11 GB per group here). Losing one domain, or one domain and one more node, destroys no fully replicated group.
If a repair of 13 minutes is acceptable, 8,192 groups halve the correlated risk. The count can be doubled later, but never reduced.
