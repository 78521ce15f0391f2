# Independent check on separate machines

The checker wrote none of the product, and none of the tests before this check. [fault-testing.md](fault-testing.md) has its review of changed tests.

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
