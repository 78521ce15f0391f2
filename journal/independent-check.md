# Independent check on separate machines

The checker wrote none of the product, and none of the tests before this check. [fault-testing.md](fault-testing.md) has its review of changed tests.
The check was repeated [on `b2a5e5d`](#repetition-on-b2a5e5d), [on `9eb4e52`](#repetition-on-9eb4e52), [on `ae4dfee`](#repetition-on-ae4dfee),
[on `813d440`](#repetition-on-813d440), [on `27e2325`](#repetition-on-27e2325), [on `ba1d302`](#repetition-on-ba1d302) and [on `66a591d` and `35308bf`](#repetition-on-66a591d-and-35308bf), with more promises each time.

## Promises and their checks

| promise | source | checked as |
|---|---|---|
| An acknowledged put is committed, has copies in 2 domains, and survives the loss of one | requirements | `acknowledged-values-present` across wiped domains; `copies-in-two-domains` at the end |
| Reads are linearizable, and bytes match their hash | requirements | `linearizable`, `hashes-match` |
| Deleted and expired keys never reappear | requirements | `removed-keys-stay-absent` |
| A referenced body is never collected | requirements | a final get and locate of every key, with shared values and continuous collection |
| A scan returns each key once, in order | requirements | `scans-complete` |
| A minority never serves wrong data | requirements | all checks, with gateways on both sides |
| Conditions, idempotency, refusals, versions, statuses, reply time, expiry time | `api.md` | the other names in `guarantees.md` |
| A value comes with its own metadata and content type | `api.md` | **added** to `replies-conform`, for the native API |
| Every page but the last is full | `api.md` | **added**; only empty pages were caught |
| The Workers KV API has the same guarantees | `workers-kv.md` | **added** multipart and bulk writes, and a hash in their metadata, without which a stale list entry passed |
| One wrong clock expires nothing early | `guarantees.md` | **added** keys that live for 50 minutes |

No history covers `Range`, `HEAD`, bulk gets, bulk writes of several keys, `expires_at`, quotas, rate limits or revocation; other tests do, without faults.
The number of copies at the moment of an acknowledgement is checked only by the scenarios in `test/fault/copies_test.go`.

## Method

- 22 virtual machines. Each of 6 domains had a control machine, a machine with 2 storage nodes and a gateway machine, of 2 cores each, with 1 ms
  added each way to a round trip of about 2 ms. 3 more gateways were never paused or slowed. The checker's machine got no faults.
- `scripts/scale/create-cluster.sh` with 4 index groups, a reconcile interval of 20 s and a repair delay of 5 s. Gateway caches were 16 MiB, so most gets of older values read a disk.
- Two runs of `historycheck -duration 30m -domains 3 -max-reply-time 0` through all 9 gateways, and beside them ten of 3 minutes through the
  3 others, with the bound on reply time and alternating APIs. About 1,500 range moves ran meanwhile, and 20 finished tenants were deleted and purged.
- 136 faults in 5 seeded random schedules, 2 to 6 s apart: power losses that drop unsynced writes (9 of all domains at once), kills, pauses, symmetric, partial and one-way
  partitions, up to 20% loss with 300 ms of delay and reordering, disks down to 10 operations per second, and 8 wipes and 9 rollbacks of a whole domain.
  Each schedule damaged the disks of one domain, and the cluster recovered for up to a minute before the next.
  Throughout a schedule one domain's clock was an hour ahead or behind, and in two it jumped between both.
- The soak began on `0b6da33`, and nodes restarted into commits up to `ebe2232`. Between them, only race annotations and tests changed.

## Results

| run | seeds | attempts | result |
|---|---|--:|---|
| 30 minutes, native | 8100 | 927,734 | **1 violation** of `expiry-punctual` in 282,625 checks; the other 11 promises held |
| 30 minutes, Workers KV | 8101 | 487,049 | passed |
| 3 minutes, nine runs | 8111 to 8119 | about 60,000 each | passed |
| 3 minutes, tenth run | 8120 | about 58,000 | **1 violation** of `replies-conform` |
| 190 s on the fix (`4821545`), both APIs | 8200, 8201 | 201,261 | passed, with 10 pauses and 2 power losses of all domains, a partition and a clock jump |

The 30 minutes were not repeated after the fix.

**A get returned a value 9.5 s after its expiry.** Every control node had been paused for 12 s. On resuming, the leader read frames that had waited in its
sockets, and took their clock samples for fresh, so the median time was 12 s behind. A put at that moment would have expired as much too early (reasoned).
`TestDelayedFramesDoNotSetMedianTimeBack` fails without the fix.

| option (reasoned) | verdict |
|---|---|
| Keep the highest recent offset of each peer | A clock that was just corrected would still count as ahead, and a second wrong one would then expire keys early. |
| Echo the receiver's clock in each frame | It bounds the delay exactly, but changes the frame format. |
| **Chosen:** a sample over 500 ms behind its predecessor makes the peer's time unknown, until one is on time or 10 ticks have run | After a pause, requests wait for the next frames. A clock that is set back does not count for 1 s. |

**A put waited 15.1 s and lost its connection.** It was sent as its gateway lost power, which closes no connection, so only the client's TCP keepalive
ended it. That fault should not have been given to a run with a bound on reply time. It is no defect of the product, and the run was not repeated.

No node crashed or logged an error. The longest time without service for a tenant was 12.7 s; every node was paused for 12 s at a time.
`missing` counted up to 4,050 bodies in 16 of the samples taken every 2 s, each while at least 5 nodes were not up, and none after any schedule. Each of the 90,238 values left by the long runs had copies in 3 domains.

## Resources

The largest sample of any process, taken every 10 s: resident MiB / file descriptors / MiB on disk.

| role | minutes 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| control | 359 / 138 / 60 | 500 / 133 / 90 | 567 / 146 / 111 |
| storage | 159 / 66 / 138 | 297 / 70 / 369 | 466 / 80 / 363 |
| gateway | 391 / 922 / 0 | 455 / 908 / 0 | 386 / 1,531 / 0 |

Gateways had about 55 descriptors between faults, and more while requests waited. At the end, 2,497 MiB of copies took 2,880 MiB on disk.
Control and storage memory grew with uptime and data. In a control node's profile, 69% of the heap was Pebble's memtables and cache, which have configured limits.
The growth on storage nodes was not profiled. Restarts limited uptime to about 16 minutes there, and to 27 on gateways, so a slow leak is not excluded.
[memory-growth.md](memory-growth.md) has a later run that looked for one.

The native run's checker used 1.2 GiB, took 91 s for its final reads and checks, and saved 105 MB.

## Repetition on `b2a5e5d`

A second checker, which also wrote none of the product, repeated the soak with new seeds. Every node ran `b2a5e5d` throughout. **It found no violation.**

### Further promises

| promise | source | checked as |
|---|---|---|
| `HEAD` and `Range` are linearizable, and a range has its value's bytes | `api.md` | **added** to a quarter of the native gets |
| Recycled buffers and early puts mix up no values | requirements | **added** log-uniform sizes from 2 KiB to 8 MiB, beside those of 200 B to 25 MiB |
| A new token works at once, and a revoked one stops within 5 s | `guarantees.md` | **added** `test/soak/check-revocation.py` |
| Bulk gets are linearizable, and a refused bulk put changes nothing | `workers-kv.md` | **added** `test/soak/check-bulk.py`, with one writer per key |
| HTTPS has the same guarantees | `operations.md` | 4 of the 9 gateways |
| A gateway's graceful stop fails no request | `operations.md` | a count of lost connections in the short runs |
| Late clock samples do not shift expiry | `guarantees.md` | `expiry-punctual`, with all control nodes paused, and with round trips of 0.8 to 3 s |
| Nodes recover from a full disk without a restart | `guarantees.md` | the running processes after each such fault |

Still without a check under faults: `expires_at`, quotas, rate limits, the fair share and key rotation. The two scripts have not been tried against a planted defect.

### Method

- The same 21 machines of 2 cores, with round trips of about 3 ms, and 2 checker machines. Cluster settings were as before. Seven gateways had caches of 16 MiB, and two of 256 MiB.
  On the one whose counters were read, 67% of the gets missed the cache.
- Two runs of `historycheck -duration 1830s -rate 250 -wide-size-percent 3 -domains 3 -max-reply-time 0` through all gateways. Beside them ran ten of 3 minutes, with
  the bound on reply time, through 3 gateways that got only partitions from servers and graceful restarts. 1,519 ranges moved, and 1,800 tenants were created and deleted.
- 162 faults in 4 random schedules (seeds 9301 to 9304), 2 to 6 s apart, with under a minute of recovery between schedules. Crashes and pauses of 15 to 25 s overlapped the next faults.

| kind | faults |
|---|---|
| Power loss that drops unsynced writes | a machine, a domain, and 5 times all control and storage machines |
| Kills and pauses | a machine, a domain, all storage nodes paused; all control nodes killed 7 times, and paused for 12 s 7 times |
| Partitions | 1, 2 or 3 domains from the rest; three sides; partial; one-way; a gateway from the servers; storage from control nodes |
| Network | up to 20% loss, duplication, reordering, up to 3 s of delay, 20 Mbit/s |
| Disks | down to 10 operations per second; full 6 times, 3 of them all disks at once |
| One domain per schedule | 5 wipes and 5 rollbacks; in the last, two rounds of bit flips, for which 737 log lines report a dropped copy |
| Clocks | another domain an hour ahead or behind throughout each schedule, and jumping between both |

### Results

| run | seeds | size | result |
|---|---|--:|---|
| 30.5 minutes, native | 9200 | 808,323 attempts | passed |
| 30.5 minutes, Workers KV | 9201 | 764,152 attempts | passed |
| 3 minutes, ten runs, alternating APIs | 9210 to 9219 | 399,784 attempts | passed; the slowest reply took 9.5 s |
| Revocations, a quarter by deleting the tenant | | 1,800 | none of 64,800 probes from 5 s on was accepted; the last accepted one was sent after 3.0 s |
| Bulk puts of 3 keys and gets of 8 | 9220 | 12,222 and 36,877 answered | no wrong value |
| Two trials of 70 and 230 s, on `8f98390` | 9000 to 9120 | | passed |

The first version of the revocation check was nearly vacuous: it revoked each token within milliseconds, so a gateway that was cut off had never learned it.
Only 4 probes were accepted after a revocation, all within 0.02 s. With tokens that live for 8 s, 447 were.

The short runs lost no connection during 7 graceful restarts, as far as `net/http` shows: it repeats an idempotent request by itself.
No node crashed, and every logged error was about a full disk. The longest time without service for a tenant was 12.9 s.
`missing` counted up to 851 bodies in 8 of 824 samples, each while at least 5 nodes were not up. Each of the 98,894 values left by the long runs had copies in 3 domains.

### Resources

The largest sample of any process: resident MiB / file descriptors / MiB on disk.

| role | minutes 0 to 10 | 10 to 20 | 20 to 30 |
|---|---|---|---|
| control | 598 / 141 / 58 | 902 / 147 / 83 | 767 / 141 / 105 |
| storage | 465 / 71 / 695 | 524 / 90 / 2,448 | 508 / 93 / 2,713 |
| gateway | 690 / 1,067 / 0 | 657 / 1,399 / 0 | 691 / 413 / 0 |

- The gateway that was never restarted stayed at 348 to 422 MiB from minute 3 on. At the end it had 47 descriptors, 95 goroutines and 23 MiB of live heap.
- At the end, 13,075 MiB of copies took 14,542 MiB on disk, and no storage node had over 1,281 MiB. The peaks of twice that were transient, and their cause was not examined.
- One control node grew from 231 to 873 MiB in 10 minutes, mostly in three steps. That is within the 1.3 GiB that `cli.md` gives for these settings, but the steps were not profiled.
  Later runs [reproduced such steps](memory-growth.md#the-steps-of-a-control-node), and found their bound.
  Another had 165 MiB of live heap at the end. Restarts limited uptime to 11 minutes on control nodes and 13 on storage nodes, so this run does not exclude a slow leak there.

## Repetition on `9eb4e52`

A third checker, which wrote none of the product, repeated the soak for 32 minutes. **No data was lost or wrong, but gets exceeded the reply time of 10 s.**

### Further promises

| promise | checked by | the check failed on |
|---|---|---|
| `expires_at` and `expiration` are punctual, whatever one gateway's clock says | **added** `check-expiry.py` | a planted delay of 3 s |
| A quota refuses no put early, bounds the overshoot, and leaves gets and deletes working | **added** `check-quota.py` | `34db638`, for 11 of 16 tenants |
| Graceful restarts lose no connection, and values of up to 25 MiB get their reply in time | **added** `check-connections.py`, which never retries | not tried |
| Revocation holds for admin tokens and the Workers KV API, and spares a tenant's other token | **added** to `check-revocation.py` | not tried |
| Requests continue while the receipt key and all certificates are rotated | the histories, with the procedure of `operations.md` in the first 90 s | not tried |
| `missing` names only bodies without a holder that is up | the status, every 2 s | not tried |

Reading for the first of these found a defect before the soak: a bulk put compared `expiration` with its gateway's own clock, and so got 400 from one that was ahead. `91035f5` fixed it.

### Method

- The same machines and cluster settings. Two runs of `historycheck` for 1,920 s, with the same flags, and eleven short ones with the bound on reply time.
  `certkv bench` added 3,000 requests/s on 200 tenants, with six bursts of 45,000 for 16 s, through the 3 gateways of the short runs. 1,908 ranges moved.
- About 160 faults: a scripted opening and 4 random schedules (seeds 10301 to 10304), of the same kinds as before. Among them were 8 power losses of all control and storage machines,
  7 wipes and 7 rollbacks of a domain, all disks full 5 times, and 2,012 bit flips. One domain's clock was an hour wrong for most of the run, and jumped 7 times.
- Two trials of 420 and 200 s on `ea45425` and `0be13ef` (seeds 10000 to 10150) passed. The second ran beside about 8,000 puts/s.

### Results

| run | seeds | size | result |
|---|---|--:|---|
| 32 minutes, native and Workers KV | 10200, 10201 | 850,887 and 809,092 attempts | every promise held; these runs have no bound on reply time |
| Eleven short runs, alternating APIs | 10210 to 10220 | 432,462 attempts | all 12 promises held |
| Revocations | | 1,920 | none of 69,129 probes from 5 s on was accepted; the last accepted one was sent after 3.5 s |
| Bulk puts and gets | 10230 | 11,141 and 33,539 answered | no wrong value |
| Absolute expiry | 10231 | 3,551 puts, 102,955 reads | passed |
| Quotas | 10232 | 438 tenants, 13,141 refusals | passed; every tenant stayed below 105% |
| Persistent connections | 10233 | 239,222 replies, 475 values of 1 to 25 MiB | none lost or late, across 8 graceful restarts |
| `certkv bench` | 10240 | 9.7 million requests | no wrong answer; **11 timeouts after 15 s, and 56 resets** |

**A get waited for another request's deadline.** One gateway's own histogram had 257 of 3.7 million reads above 10 s, and no write or list. Gets of one body share a fetch, and
a get that joined the fetch of a later request waited without a timeout (`loadBody`). On one machine, with all storage nodes paused and a get of one uncached value every 50 ms,
168 of 240 gets were answered after more than 10 s, the slowest after 14.1 s. The histories missed it, in this run and the earlier ones, presumably because their hot keys are cached and their other keys are rarely read concurrently.

Two observations remain unexplained:

- **The resets** were not reproduced. Their example is from a gateway that was restarted gracefully at about that time. The generator's machine dropped 5% of the packets that it sent, so a retransmitted request may have
  crossed the closing of its idle connection, which `operations.md` allows. The drops may also have contributed to the timeouts.
- **One storage machine was lost** with its logs, 45 s after its second rollback. The host had either reclaimed it or run out of memory for it. One repetition of the same faults did not reproduce that:
  no storage node exceeded 400 MiB, while the rollback's copies filled 5.6 of the machine's 8 GiB with page cache. An empty machine replaced it after 5 minutes.

No other node crashed, and every logged error was about a full disk. The longest time without service for a tenant was 12.9 s. `missing` was above 0 in 11 of 879 samples, each with the storage nodes
of 3 domains not up. Each of the 104,753 values left by the long runs had copies in 3 domains.

### Resources

The largest sample of any process: resident MiB / file descriptors / MiB on disk.

| role | minutes 0 to 11 | 11 to 22 | 22 to the end |
|---|---|---|---|
| control | 1,003 / 146 / 83 | 1,177 / 152 / 123 | 1,160 / 151 / 139 |
| storage | 853 / 113 / 2,311 | 855 / 103 / 2,401 | 663 / 114 / 3,680 |
| gateway | 806 / 3,545 / 0 | 880 / 4,723 / 0 | 896 / 3,413 / 0 |

- One domain's nodes ran for 25 minutes without a restart. Its control node's live heap was 129, 410, 412 and 454 MiB at minutes 4, 12, 16 and 27. Pebble's cache and memtables, which have limits, were 276 MiB
  of that growth. A storage node's went from 120 to 157 MiB, nearly all in transfer buffers.
- A gateway that ran for 33 minutes had 360 MiB of live heap at minute 4 and 352 at the end, with 58 descriptors and 117 goroutines. The generator held about 3,000 connections to each of 3 gateways.
- At the end, 16,300 MiB of copies took 17,600 MiB on disk.

Not covered: rate limits, the fair share, `/readyz`, `--shutdown-delay`, node removal, and the quota's bound for concurrent puts. The quota check allows 1% more for each put that failed or took over 500 ms.

### Review of changed tests

No existing fault test, checker, planted defect or simulation file changed between `34db638` and `9eb4e52`. `test/fault/missing_test.go` and `test/conformance/quota_test.go` are new,
`outage_test.go` and `test/api/workerskv_test.go` only gained assertions, and the other changes in `test/api` are benchmarks. So all are at least as strict as before.

## Repetition on `ae4dfee`

A fourth checker, which wrote none of the product, repeated the soak for 32 minutes on the fix of the shared fetch. **No data was lost or wrong, and no gateway took over 10 s for a read.
But 17 replies reached their client after more than the checkers' 12 s, so 3 of 11 short runs failed.** The evidence points to packet loss that the new check caused.

### Method

- 23 machines, with the same cluster settings, load, scripts and rotation of credentials. 2,031 ranges moved.
- About 150 faults: a scripted opening and 4 random schedules (seeds 11301 to 11304), of the same kinds as before. Among them were 20 power losses, 12 wipes and 6 rollbacks of a domain, all disks full 3 times,
  1,681 bit flips, and 15 periods of 18 to 25 s in which no gateway reached any storage node. One domain's clock was an hour wrong from minute 3 on.
- **Added** `check-shared-fetch.py`, which starts a get of one uncached value every 50 ms. On one machine with paused storage nodes it reports 300 violations for `9eb4e52`, and no reply after 10 s for `ae4dfee`.
- **Added** runs of up to 24 random surrogate pairs to the values of `check-bulk.py`. No existing check was loosened.
- Each gateway's `request_seconds` was sampled every second, and each machine's memory and TCP counters every 2 s.

### Results

| run | seeds | size | result |
|---|---|--:|---|
| 32 minutes, native and Workers KV | 11200, 11201 | 803,319 and 762,259 attempts | every promise held; these runs have no bound on reply time |
| Eleven short runs, alternating APIs | 11210 to 11220 | 431,610 attempts | 11 promises held; **`replies-conform` failed** in 11212, 11214 and 11217, for one put each of 12.3 to 14.4 s |
| Shared fetches of 2 MiB | 11234 | 42,961 answered | no wrong value; **13 replies after 12.1 to 15.3 s** |
| Persistent connections | 11233 | 236,338 replies | none lost across 15 graceful restarts; **one put took 12.7 s** |
| `request_seconds` of the 8 gateways that were never paused | | 10.5 million reads, 1.3 million writes, 177,000 lists | above 10 s: no read, no list, **3 writes** |
| Revocations | | 1,920 | none of 69,125 probes from 5 s on was accepted; the last accepted one was sent after 3.5 s |
| Bulk puts and gets | 11230 | 10,505 and 31,846 answered | no wrong value |
| Absolute expiry | 11231 | 3,056 puts, 102,259 reads | passed |
| Quotas | 11232 | 456 tenants, 13,680 refusals | passed; every tenant stayed below 105% |
| `certkv bench` | 11240 | 9.7 million requests | no wrong answer; 486 timeouts and 270 connection errors |

**Every late reply followed the end of a storage outage by at most 14 s.** The new check then had about 1,000 gets of 2 MiB waiting, and their simultaneous replies congested the checker's machine.

- A plain TCP echo of 800 bytes between the same machines, added at minute 18, took 3.3 to 7.3 s at those moments. With a gateway's timeout of 9 s, that covers the delays.
  The put of 12.56 s ended in the same second as echoes of 3.6 s from its gateway's machine.
- The gateways' sockets then held replies through up to 4 retransmission timeouts, and the histograms show that those gateways had answered within 10 s.
- The 3 writes in the histograms were in one such burst. The histogram includes the upload, which the promise excludes, and the one write that a history recorded had 625 KiB.
  That its upload was slow is inferred: this burst, like the next two with late replies, preceded the echo.
- Afterwards the check was changed to values of 8 KiB, put through another gateway. With it, 5 such outages in 140 s (seeds 11310, 11333, 11334, without `certkv bench`) passed all three checks, and delayed no echo by 1 s.
  2 of its 8,453 gets took 10 to 12 s at the client, and none over 10 s in the histograms; those two are unexplained. **The 32 minutes were not repeated with it.**

The errors of `certkv bench` were in the two measurements in which its machine dropped the most packets, 85,000 and 150,000. In the second, up to 1,773 of its sockets were in their third or a later retransmission.
It prints one example per cause, and none was a reset. No machine was lost: during 4 rollbacks of 1.6 GiB, as at all other times, storage machines had at least 6.4 GiB available. So neither observation of the last run is explained.

No node crashed, and every logged error was about a full disk. The longest time without service for a tenant was 26 s, the length of the longest storage outage. Each of the 95,295 values left by the long runs had copies in 3 domains.
`missing` was above 0 in 12 of 887 samples. In 4 of them only 2 domains were not up, and it counted 2 to 11 bodies, presumably ones whose third copy was still due.

### Resources

The largest sample of any process: resident MiB / file descriptors / MiB on disk.

| role | minutes 0 to 11 | 11 to 22 | 22 to the end |
|---|---|---|---|
| control | 693 / 151 / 83 | 1,297 / 147 / 122 | 1,078 / 164 / 133 |
| storage | 489 / 86 / 879 | 487 / 109 / 2,887 | 451 / 102 / 2,332 |
| gateway | 830 / 4,851 / 0 | 970 / 3,782 / 0 | 885 / 5,940 / 0 |

- Three gateways ran for 32 minutes, grew by at most 133 MiB after minute 4, and ended with 58 or 59 descriptors.
- The control node with the longest uptime, 22 minutes, grew to 955 MiB without levelling off. All stayed within the 1.3 GiB of `cli.md`, but the heap profiles were not analyzed.
- At the end, 14,790 MiB of copies took 16,717 MiB on disk.

Not covered: the same as in the last run. A histogram loses up to its last second when its gateway is killed.

### Second review

`check-bulk.py` only gained content. With its 8 KiB values, `check-shared-fetch.py` still finds the fault: on one machine, with the storage nodes paused for 22 s, it reports 296 violations
for `9eb4e52`, and for `ae4dfee` no reply after 10 s among 1,120. But it was weaker than with 2 MiB, because only values above 32 KiB wait for bandwidth and memory first.
It now uses 40 KiB. In the same test that gives 298 violations for `9eb4e52`, and no reply after 10 s for `ae4dfee`. That size has not run on separate machines.

## Repetition on `813d440`

A fifth checker, which wrote none of the product, repeated the soak for 32 minutes. **No data was lost or wrong. But an acknowledged revocation did not hold, and one put took 12.5 s.**

### Further promises

| promise | checked by | the check failed on |
|---|---|---|
| The usage is exact, and no put below the quota gets 403, while ranges move | **added** `check-usage.py` | `813d440` on one machine, 631 times in 32 s; so it ran only in the later soaks |
| A gateway admits the rate limit and no more, 429 has no effect, and other tenants get none | **added** `check-rate-limit.py` | not tried |
| A deleted tenant's token and keys never return, also under a reused name, and a restored tenant is whole | **added** `check-tenant-deletion.py` | not tried |
| A drain completes, and a removed node neither rejoins nor serves, also after a pause or a restart from its old disk | **added** `check-node-removal.py`; the histories check the data | not tried |
| A purge leaves nothing | deleting every tenant after the soak, and reading the status | not tried |

No existing check was loosened. Still not covered under faults: the fair share, `/readyz`, `--shutdown-delay`, removal without a drain, `declare-lost`, and the quota's bound for concurrent puts.

### Method

- 26 machines, with the same cluster settings and load. `certkv bench` got a machine of its own, as did the new checks and the nodes that `check-node-removal.py` adds. Those three joined at minute 6.
- A scripted opening and 4 random schedules (seeds 12301 to 12304), of the same kinds as before. **Added** partitions of 40 to 45 s, which outlast the delay before voters are replaced.
  One domain's nodes were not restarted after minute 2. 1,985 ranges of the histories moved.
- Each client machine exchanged bytes with a plain TCP echo server on each gateway's machine: 800 every 0.2 s on one connection, and 40 KiB every 0.5 s on a new one.
  Histograms, retransmissions, dropped packets and idle CPU time were sampled every 1 or 2 s.

### Results

| run | seeds | size | result |
|---|---|--:|---|
| 32 minutes, native and Workers KV | 12200, 12201 | 842,419 and 801,606 attempts | passed, without a bound on reply time |
| Eleven short runs | 12210 to 12220 | 429,386 attempts | **`replies-conform` failed** in 12217 for one put; all else held |
| Revocations | | 1,920 | **25 probes were accepted 5 to 9 s after the acknowledgement** |
| Shared fetches of 40 KiB | 12234 | 30,604 answered | none after 10 s |
| Bulk requests, expiry, quotas, persistent connections | 12230 to 12233 | | passed |
| Rate limits | 12235 | 48,220 refusals | passed |
| Tenant deletion | 12236 | 6,451 deletions, 1,013 restorations | passed |
| Node removal | 12238 | 12 storage nodes, 18 control nodes, 18 gateways | passed |
| `certkv bench` | 12240 | 9.7 million requests | no wrong answer, no timeout and no connection error |
| Deleting every tenant | | 17,320 MiB on disk | after 72 s no key, no body and 3 MiB; **2,048 routes stayed**, which `fa00c1a` addresses |

**A revocation was acknowledged by a majority that did not exist.** A partition of 40 s cut off 3 of one group's 5 voters, with 3 gateways. Revocations got 504, as they should.
Then the root group ordered replacements, which that group could not execute. The acknowledgement counted the ordered replicas and the gateways counted those of their old map,
so the two majorities did not intersect. The earlier soaks' partitions were shorter. `2fc0b91` fixed it; [token-revocation.md](token-revocation.md) has the design.

**The late put was not delayed by the network.** It had 1.7 MB, and went to the only HTTPS gateway of the short runs, just after five control nodes were killed. No echo took over 0.5 s then.
That gateway's 2 cores had no idle time for 4 s, while the generator replaced its blocked connections with new ones. About 30 small requests in those seconds took 10.0 to 11.4 s,
although the gateway's histogram gained only 3 samples above 10 s. So most of the excess passed before it read their headers: in the TLS handshake, which the promise excludes,
or unread in the socket, which it does not. The history could not tell which. It now records when each attempt connected and finished sending; the limit and its starting point are unchanged.

Two observations of the earlier runs did not recur. With values of 40 KiB, no echo took over 1.9 s after a storage outage, which supports congestion as the cause of the 17 late replies.
The generator had no timeout and no reset, although its machine still dropped 27,000 packets. The 56 resets remain unexplained.

### The memory of a control node

The heap profile of the control node that was not restarted, in MiB:

| minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 | 33 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| live heap | 110 | 149 | 211 | 285 | 399 | 361 | 64 | 89 | 237 | 257 | 315 |
| Pebble's memtables | 50 | 78 | 115 | 157 | 254 | 239 | 31 | 33 | 141 | 152 | 181 |
| Pebble's block cache | 9 | 11 | 19 | 27 | 27 | 19 | 8 | 10 | 21 | 32 | 40 |
| log entries kept for followers | 26 | 36 | 42 | 36 | 46 | 51 | 7 | 8 | 18 | 22 | 36 |

**It is bounded.** Memtables double until they reach 32 MiB, and a replica usually has two, which takes about 15 minutes at this load. The fall at minute 21 followed the partition, in which the node's replicas were replaced.
Its largest resident size was 1,027 MiB, 2.6 times the largest live heap. The profiles of the node that reached 955 MiB on `ae4dfee` agree: Pebble had 248, 268 and 280 MiB at minutes 16, 20 and 24, of 335, 375 and 386.

### A short run on `81e1f4d`

12 minutes with scripted faults (seeds 12500 to 12540, 733,717 attempts) passed every check. It added `check-usage.py` with 672 moves, the replacement of the certificate authority, and the removal of two original nodes.
Five outages of the control nodes shortly after a restart of the HTTPS gateway did not reproduce the late put: the slowest attempt took 9.93 s.
One write in a histogram was above 10 s, and the client had sent it for 1.16 s and then waited 9.42 s.

## Repetition on `27e2325`

38.5 minutes, with the same method (fault seeds 13301 to 13304, other seeds 13200 to 13240), the replacement of the authority, and the removal of two original nodes. It followed an unfinished run of 5 minutes, which had printed no violation.
**No data was lost or wrong, but the cluster deadlocked with full disks and refused all puts.**

In minutes 31 to 34, two partitions of 35 s and two power losses of the storage machines changed each placement group's members about six times. A previous member kept its copy until all three current members were done,
so the stored bytes grew from 14 to 41 GiB, of 43. Members that were now full were replaced by others that were nearly full, 4,300 times in 30 s, until nearly every node held part of every group.
No member could finish, so no previous member was released. That lasted from the last fault until 3 storage nodes were added, over 5 minutes later; most groups then settled within 40 s.
The soak's repair delay of 5 s makes such changes more frequent than the default does. [placement.md](placement.md) has the fix.

| check | result |
|---|---|
| Long runs, 895,500 and 865,156 attempts | **`copies-in-two-domains` failed**: bodies stayed in 2 domains, or in 1 after a rollback. The final reads stopped there. The other 11 promises held. |
| Node removal | **One drain took over 600 s.** The script then killed its two storage nodes, in two domains, and 100 bodies were missing until they were restarted. A reconciliation then found none missing. |
| 13 short runs, 507,518 attempts | passed, one of them only after the nodes were added. 30 attempts took over 10 s, 7 of them from the end of the request, and those at most 10.29 s. |
| Revocations | No violation was printed, but **the check did not finish**. From minute 29 its 2,048 threads starved each other for the interpreter lock, so its probes were late. It now sets a longer switch interval. |
| The other scripts, and `certkv bench` | passed; no wrong answer. 23 of 31,174 shared fetches took 10 to 12 s at that overloaded client, and none over 10 s in a histogram. |

`TestSurplusCopiesAreFreedOnFullDisks` reproduces the deadlock on one machine. It also failed on the first fix, `131decb`, which exchanged full members 150 to 200 times per second without end,
and on two attempts of the checker: never exchanging a full member for a full one, and doing so only after an incomplete pass. A soak of `131decb` (seeds 14200 to 14302) was stopped after 13 minutes without a violation, long before its disks could fill.

## Repetition on `ba1d302`

34 minutes, 31 of them with random faults. **Every check passed, but 9 recorded replies and 2 shared fetches took longer than the promised 10 s, within the checks' 12 s.**
The method was the same, without the rotation of credentials. Three schedules had new seeds (15301 to 15303), and the last repeated the faults that had deadlocked `27e2325` (13304).
It began with 11 GiB stored, where that run had 14. The most that was stored at any time was 23 GiB, and the cluster was healthy within 45 s of the last fault.

| run | seeds | size | result |
|---|---|--:|---|
| 34 minutes, native and Workers KV | 15200, 15201 | 773,568 and 736,603 attempts | passed; all 90,248 values had copies in 3 domains |
| Twelve short runs | 15210 to 15221 | 437,389 attempts | passed; 35 attempts took over 10 s, 8 of them from the end of the request, and those at most 11.04 s |
| Revocations | | 2,040 | none of 75,543 probes from 5 s on was accepted; the last accepted one was sent after 3.5 s |
| Bulk requests, expiry, quotas, shared fetches | 15230 to 15232, 15234 | | passed; 2 of 41,719 shared fetches took 10 to 12 s |
| Persistent connections | 15233 | 195,442 replies | none lost; **one get took 11.94 s** |
| Rate limits | 15235 | 46,583 refusals | passed |
| Tenant deletion | 15236 | 5,879 deletions, 930 restorations | passed |
| Usage | 15237 | 1,296 moves, 15,399 readings | passed; 8,163 readings had only one possible value |
| Node removal | 15238 | 18 storage nodes, 22 control nodes, 22 gateways, and 2 original nodes | passed |
| `certkv bench` | 15240 | 10.3 million requests | no wrong answer; 2 connection errors, unexplained, and 711,478 requests not sent for lack of a free connection |
| Deleting every tenant | | 14,043 MiB on disk, 1,003 routes | after about 2 minutes no key, no body, 41 MiB and 4 routes |

**The get of 11.94 s was probably the product's.** All control nodes were paused, its gateway was mostly idle, and no echo was slow. From reading, and not reproduced: after a prefetch has used its 9 s, the handler authenticates again.
For a token that was revoked meanwhile that waits up to 3 s, while other connections' requests are queued behind it. Retransmission is the other candidate, because the gateway retransmitted 1,044 segments in those seconds.

**`request_seconds` omits the lookup of a prefetched get** (from reading), because it starts with the handler. So the histograms of this and all earlier runs prove less about late reads than is claimed above.

No node crashed, and every logged error was about a full disk. The longest time without service for a tenant was 41 s; partitions lasted up to 45 s.
`missing` was above 0 in 48 of 788 samples. In 4 of them only 2 domains were not up, and it counted one body.

The largest sample of any process: resident MiB / file descriptors / MiB on disk.

| role | minutes 0 to 12 | 12 to 24 | 24 to the end |
|---|---|---|---|
| control | 892 / 149 / 91 | 1,235 / 151 / 125 | 1,964 / 164 / 129 |
| storage | 454 / 85 / 1,030 | 633 / 92 / 1,264 | 626 / 98 / 2,268 |
| gateway | 812 / 6,499 / 0 | 778 / 4,138 / 0 | 863 / 6,420 / 0 |

- After a control node's removal, each of the other five held all 4 index replicas. The one that was never restarted had at most 509 MiB of live heap in its profiles, 315 of them memtables, and ended at 697 MiB resident.
  Its peak of 1,964 MiB lasted about 20 s and was not profiled. Another stayed near 1,600 MiB. The rule in `cli.md` allows 2,180 MiB and more.
- The gateway that was never restarted stayed at 626 to 698 MiB from minute 6 on, and ended with 53 descriptors. That domain's storage nodes showed no trend.

## Repetition on `66a591d` and `35308bf`

A checker that wrote none of the product ran 12 minutes on `66a591d` and 31 minutes on `35308bf`, both at two thirds of saturation.
**No data was lost. The first run found a wrong 404. The second found no wrong answer, but one reply started after 10.001 s.**

### Further promises

Besides the promises of the first table, these got a check. `test/history/native_test.go` has planted wrong records for all but the last.

| promise | source | checked as |
|---|---|---|
| Each operation of a batch has the guarantees of a single request | `api.md` | a whole history with `-protocol batch`, under the existing checks |
| A copy or a put by hash stores the source's current value once, outlives its source, and gets 404 only without a live source | `api.md` | a put in the history, also onto contended keys with conditions; a third of them race the source's delete |
| A renewal changes only the version and the expiry, and revives no key | `api.md` | a replay of each renewed key, under `expiry-punctual` |
| A prefix delete removes its keys, and neither a neighbor nor a later version | `api.md` | one delete per key in the history |
| Every byte of a stream or range is right, also if the response ends early | `api.md` | the hash of the received bytes, for values of 128 KiB to 8 MiB |
| A reply starts within 10 s of the end of its request | `api.md` | no tolerance, on the 2 gateways that were never paused or slowed; the scripts' bound fell from 12 s to 10 s |
| A backup has each key as of some instant of its run | `backup.md` | one tenant of each backup is restored; each restored or absent key is a get that lasted for the backup |
| A new cluster is rebuilt whole, with higher versions | `backup.md` | `compare-restored.py`, which reported 1,072 differences once the original was written to again |

Not checked in these runs: lists with a delimiter, list entries and backups of renewed keys, `X-Write-Deadline`, HTTPS, the fair share, S3 repositories, full or corrupt disks,
and the scripts for tenant deletion, node removal and slow clients.

### Method

- 20 virtual machines. Each of 6 domains had a control machine and a machine with 2 storage nodes, and there were 5 gateways with caches of 32 MiB, all of 2 cores. 3 machines ran clients. The cluster's settings were as before.
- `certkv bench` supplied the load: 500 tenants, 60,000 keys, 6.5% writes, 97% of values below 2 KiB and the rest below 64 KiB. Saturation is its correct replies per second under overload, for 8 to 11 s:
  58,000 to 66,000 for the first run, and 69,000 to 73,000 for the second, on other machines. The runs offered 44,000 and 47,000 per second, 4,000 of them multiplexed.
  The generator checks each answer, but saves no history. After a fault its backlog saturated the cluster.
- Four `historycheck` processes recorded about 1,500 further requests per second: native, batch, Workers KV, and native with backups. 499 and 925 of their ranges moved.
- Both runs began with 10 minutes of scripted faults: power losses and a pause of all domains, a killed and a paused domain, a rollback and a wipe of one, five partitions of 15 to 40 s (one of them one-way),
  a clock an hour ahead, disks at 20 operations per second, links at 3 Mbit/s, and 10% loss with 200 ms of delay.
- The second run continued with 35 random faults (seed 17302), among them 8 wipes of one domain, and ended with 5 scripted ones.
  **Its minutes 19 to 28 had no such fault**, because the next schedule was started late.
- Throughout, each server machine but those 2 gateways also killed, paused or restarted its own nodes at random: 36 times (seed 16301) and 114 times (seed 17301).

### Results

| check | `66a591d`, seeds 16200 to 16240 | `35308bf`, seeds 17200 to 17240 |
|---|---|---|
| Four histories | 1,446,382 attempts; **8 wrong 404s**, all else held | 3,669,895 attempts; all held but the reply time |
| Replies that started after 10 s | none | **1** |
| Backups under faults | 2, with 17,575 keys checked; passed | 7, with 139,609 keys checked; passed |
| Restore into a new cluster | 231,311 keys equal | 413,053 keys equal |
| `certkv bench` | 39,287 correct replies per second; no wrong answer | 40,479; no wrong answer |
| Requests that it could not send for lack of a connection | 5% | 12% |
| Revocations | 740; passed | 1,860; passed |
| Bulk requests, expiry, rate limits, usage, shared fetches | passed | passed |
| Quotas | **33 reports**, from an outdated check | passed |
| Persistent connections | **2 truncated downloads** | **3 truncated downloads** |

**A put by hash got 404 although a live key had the value.** The gateway answered `hash_unknown` when too few members of the placement group had the body, as when a domain is slow or has just failed.
The manual says that an outage never gets 404. It now gets 503 `body_unavailable`.

**The late reply was the product's.** Of 9,221 recorded replies that took over 9 s on those 2 gateways, the slowest 8 were all copies or puts by hash with an idempotency key, at 9.65 to 10.001 s.
From reading: the lookup of the source can take 9 s plus the 500 ms that each call to a leader gets at least, and the search for a stored result then gets another 500 ms. Since `4f48e51`, which was not soaked, that search does not start after the deadline.

**The truncated downloads are documented behavior, but `check-connections.py` fails on them.** Each happened while every storage node was paused, without power or partitioned from the gateway,
and a stream ends early when no copy can be read. The script cannot see the faults, so it was left as strict, and the times were compared by hand.

**The quota check did not count content types**, which the quota includes. So it reported refusals of 4 tenants that were within 2,700 bytes of their 2 MB in values alone. It now counts them exactly.

No node crashed. One error was logged in the second run, by a scrub whose replica had stopped. The largest resident sizes in that run were 2,689 MiB for a control node, within the rule in `cli.md`,
573 MiB for a storage node and 587 MiB for a gateway. Power losses limited the uptime of control and storage nodes to about 10 minutes, so these runs exclude no slow leak.

## Promises and checks at peak load

The earlier runs had a light recorded load beside an unrecorded heavy one, and each used one interface. `TestPromisesAtPeakLoad` ([method](../test/README.md#the-run-at-peak-load)) records all of its load, on three interfaces at once.

### What is promised, and what checks it

"Peak" is a check of that run's record, under the name in `docs/guarantees.md`. The other tests have no such load. The table was made from the tests' names and descriptions; only the recorded checks were read line by line.

| promise | source | peak | other checks | not checked |
|---|---|---|---|---|
| An acknowledged put never vanishes or changes | requirements | `acknowledged-values-present`, `hashes-match` | `TestPowerLoss`, `TestRandomFaults`, the simulation | |
| It has verified copies in 2 domains when it is acknowledged, and survives the loss of one | requirements | `copies-in-two-domains`: 3 at the end | `TestTwoMembersKilled`, `TestOneStorageDomainAcknowledgesNoPut`, `TestLossOfEachDomain`, I1 | a domain's loss with a recorded peak load |
| Reads, conditions and atomic writes are linearizable, also on a side that is cut off | requirements, `atomic.md` | `linearizable` | `TestSymmetricPartition`, `TestOneWayPartitions`, I2 | |
| Deleted and expired keys stay absent, and expire on time | requirements, `guarantees.md` | `removed-keys-stay-absent`, `expiry-punctual` | `test/fault/clock_test.go`, I5 | `expires_at` in a record; only `test/soak/check-expiry.py` sends it under faults |
| No referenced body is collected | requirements | a get and a locate of every key, with shared bodies | `TestCollection*`, I4 | |
| Scans are complete, in either order | requirements, `api.md` | `scans-complete` | I7 | delimiters under faults |
| Repair starves no requests; certification is batched | requirements | | `test/reproductions/{repair,load}` | it is [missed at peak](../docs/known-issues.md#under-load) |
| 2 billion keys, 180 TB, 600 nodes | requirements | | `scripts/scale` | the full size is extrapolated |
| At most once; refusals have no effect; versions increase | `guarantees.md` | the three checks of those names | `TestLostCommitReplies`, `TestAttemptDelayedByProxyTakesNoEffect`, I6 | |
| Statuses, attributes, replies in 10 s, progress | `guarantees.md` | `replies-conform`, `progress` | `test/conformance` | a gateway that is paused for over 5 s has no bound |
| Copies, puts by hash, renewals, prefix deletes, ranges | `api.md` | all checks | `test/api` | |
| Change feeds | `api.md` | `changes-complete`, now with counters and every key of an atomic write | the simulation | an omitted expiry; waits for one key under faults |
| Increments | `atomic.md` | `increments-exact` | the simulation | increments that race with puts of their key, in a record |
| Reads of the past; reverts | `history.md` | `past-is-stable`, within 100 ms | the simulation, `cmd/certkv` | `/v1/versions` and `revert` in a record; pruning by quota under faults |
| An edge host never goes back, and serves nothing expired or revoked | `edge.md` | `no-host-goes-back`, `expiry-punctual`, `tokens-are-enforced` | `TestWorkersKeepTheirGuaranteesThroughEdgeProcesses`, `internal/edge` | edge tokens under faults; the systemd units are never started |
| New tokens work at once; scopes, expiry and revocation hold | `scoped-tokens.md`, `guarantees.md` | `tokens-are-enforced` | `test/api/scoped_token_test.go`, `test/fault/revocation_test.go` | `rotate-secret`, `max_bytes` and CORS under faults |
| A purge removes keys, history and bodies, and nothing else | `tenants.md` | the files of each purged tenant, and its token | the simulation, `cmd/certkv`, `test/soak/check-tenant-deletion.py` | the bodies of up to 1 MiB on real disks |
| Streams and batches answer as HTTP does | `streams.md`, `api.md` | all checks, for streams | `TestBatchedOperationsKeepTheirGuarantees`, `test/api/stream_test.go` | |
| The Workers KV API has the same guarantees | `workers-kv.md` | | `TestRandomFaults/workers`, `test/clients`, `test/soak/check-bulk.py` | at peak load |
| The clients write at most once, and verify values | `go-client.md`, the TypeScript README | the Go client, inside the edge processes | `client`, `clients/typescript/test`, `test/reproductions/tools` | the TypeScript client in a record |
| Rate limits, quotas, billing, fair share, isolation | `tenants.md`, `api.md` | | `test/conformance`, `test/fault/rate_limit_test.go`, `test/soak`, `test/reproductions/security` | exact billing under faults and load |
| Damage, rollbacks, second processes, wrong clocks, recovery commands | `guarantees.md`, `recovery.md` | equal digests at the end | the scenarios in `test/README.md`, `test/reproductions/{loss,exceptions}`, the simulation | any of them at peak load |
| Drains, growth, restarts and upgrades fail no request; old data opens | `maintenance.md`, `deployment.md`, `formats.md` | | `TestRollingRestartFailsNoRequest`, `TestCrashesDuringReconfiguration`, `TestUpgradeFromThePreviousReleaseRolls`, `test/formats` | a rolling restart [does fail some at peak](../docs/known-issues.md#under-load) |
| Backups, restores, imports and exports | `backup.md`, `cli.md` | | `test/backup`, `historycheck -backup-repository`, `internal/cli`, `test/reproductions/tools` | a backup under faults in any automatic test |
| Status, alerts, proxies, HTTPS, input limits | `maintenance.md`, `deployment.md`, `api.md` | | `test/api`, `test/conformance`, `test/archive` | |

### Checks that had become weaker

| check | weakness | now |
|---|---|---|
| `stalled_group_fills_stream` | stalled for 11 s | 12 s again |
| `changes-complete` | accepted any change of a counter or of an atomic write's other keys | these keys need a cause and a complete feed, like all others |
| the simulation's scans | only 1 in 12 was still plain | the 12 clients scan as before, and a further one varies the options |
| the simulation's requests | up to 90% had moved to streams | the 12 clients use none, and up to 11 further ones use only streams |

The added load first raised a seed's CPU time from 9.7 to 16 s (4 seeds). A third of that was the oracle, which built an error for each value that it compared. Without that, 60 seeds took 9 s each.
All 38 planted defects of the simulation are still caught. The rarest, a gateway that accepts a leader's own term, showed in 2 of about 440 seeds. Dropping the tombstones in a move showed in none of 70, and is not planted.
Two of those 440 seeds reported garbage, which was the simulation's own race: it stopped repeating the end of the histories before a group had received it.

### Results at peak load

Each run had 8 CPUs of one virtual machine, with at most 2% stolen unless its row says otherwise, and a disk that other clusters shared. The cluster's 3 CPUs were 93 to 98% busy at saturation, and 95 to 97% at 70% of it with the background work. The recorder's were mostly 70% idle.

| commit, seed | saturation, requests/s | slowest reply of a gateway | latest expiry | record | other findings |
|---|--:|--:|--:|---|---|
| before `7124e245`, 1 | 4,529 | 9.04 s | 4 ms | passed | a purge took over 90 s |
| `7124e245`, 2 | 4,529 | 9.53 s | none | passed | **6 of 49 purges left a copy; 3 groups degraded after 90 s** |
| `5e6d9970`, 2 | 3,360 | 9.57 s | **60 ms** | passed but for that | **1 of 47 purges left a copy; 249 groups degraded after 90 s** |
| `53be8d11`, 2 | 4,870 | 9.38 s | none | passed | another process used the recorder's CPUs during the saturation |
| `feb62017`, 3 | 2,570, with 8% stolen | 8.89 s | none | passed | none of 25 purges left a copy |
| `d7a482b7`, 2 | 5,767 | 9.48 s | none | passed | none of 40 purges left a copy; healthy under the load about 55 s after the faults |

The two equal saturations had 1,922 and 1,925 tasks per second. Edge processes, which repeat requests, took up to 14.5 s.

The first three runs failed, and the scenario was changed after them:

| first form | outcome | now |
|---|---|---|
| A purge ends within 90 s of its start | The test was wrong: a reconciliation starts again with each root leader, and there was a fault every 6 s. | 90 s from the end of the load |
| No copy outlasts `purge --wait` | **The product's.** By reading: a pass counts as complete although it skipped bodies that were held, or whose shard of pins was merged under a later floor. | fixed by `2f217dd2`, and an error again; `purge_leaves_held_copy` |
| The cluster is healthy 90 s after the faults, under the load | **The product's.** The 249 groups were probably the defect of increments below; the 3 were not traced. | a known issue. The runs on `53be8d11` and `feb62017` ended the load first; since `d7a482b7` the first form is back. |
| An expiry is at most 10 ms late | **The product's.** A put 0.6 s after a leader was paused was returned 32 and 60 ms after its TTL. | a known issue; 250 ms |

### Faults aimed at new mechanisms

| mechanism and fault | result |
|---|---|
| Scoped tokens by group time; the issuing gateway's clock a day ahead | **A token with a TTL of 2 s still worked after 5 s.** Fixed by `d8d13fc8`; `gateway_clock_prolongs_scoped_token`. |
| Erasure; a storage node restarts between the collection and the next pass | **The values stayed for over 80 s with a period of 30 s** (2 of 2 runs). The restart indexes the deleted copies again. Fixed by `f7db2074`. |
| Erasure; 8 power losses of all nodes, with moves and collection | passed, once |
| A put that keeps its placement (`7e99c19f`); concurrent increments | **The cluster never became healthy, without any fault.** See below. |

Scenarios with increments waited in vain for a healthy cluster. The first guess was the machine's overload, and the second that each fence turns slow third writes into reports of damage. Both were wrong: it also happened on idle CPUs, and without reconciliations.
Four variants of the workload showed that only those with increments got `absent` from storage nodes. An increment's next attempt has another value but kept the last one's receipts, so their nodes were asked to verify a body that they had never stored, and each refusal counted as damage.
Without those receipts, 85 such answers became 0, and `d7a482b7` fixed it. The runs at peak load from `5e6d9970` to `feb62017` had this defect, but the one on `7124e245` did not.
