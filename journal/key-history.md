# The history of keys

A tenant can read its keys at an earlier time and revert to it (`docs/history.md`). This note has the design, what was rejected, and the measurements.

## The record

A change of a key stores **the head that it replaces**, under (key, group time, version). The head at time T is in the key's first record after T, and without one it is the current head.
So a read is one seek at any number of versions, and enabling the history copies nothing: a key that has not changed since needs no record.

| Option | Why not |
|---|---|
| Record the new head when it is written | Enabling would have to copy every existing head, and each current head would be stored twice. |
| Old heads under the prefix of the heads, with a suffix | Every list, count and export of every tenant would have to skip them, and a key could collide with another's suffix. |
| A write time in each head | It changes the format of all heads, for tenants without history too. The price of leaving it out: the version that a key had when its history began has no `written_at`. |
| The gateway sends the period with each write | Gateways learn a setting at different times, so no time would exist from which the history is complete. |
| The leader sends the replaced head | One damaged leader would write the same wrong history everywhere. Each replica reads its own head instead. With that read, the record takes 11% of the control nodes' CPU in a revert. |

A record has a compact reference at any size, so collection, repair and the audit needed no new case. Its tenant serial has an extra bit. Otherwise `from_hash` would bring back a value that the tenant has deleted.

## Completeness

Each range stores the time since which it has every change. An earlier `as_of` gets 410, because the first later record might not be the first later change.

- **Starting.** The root leader repeats the settings to every group each second, and a group logs only a difference. That one loop enables, changes, disables and restarts a history.
  A reset (a suspension, a repair of the routes, a rewind, a salvage) therefore only drops the ranges.
- **A range starts only at a certain time.** After a loss, group time can lag behind that of the lost changes. After a rewind, it also waits until the records from the future are swept or past.
  Generation numbers in each record would have avoided that wait, at the price of a wider key for a rare event.
- **A stable answer.** A read of T first commits group time past T, so no later change can get an earlier time.
- **Moves.** The first plan gave an expiry a record at the key's own expiry time, so that source and target could sweep independently. A target whose clock is ahead then answers wrongly.
  Now neither group removes an expired head or an old record of a span with history until its move has ended, and the change log has only what commands did. Enabling or disabling cancels the export.
- **Changes at an uncertain time.** For 30 s after an outage of over a minute, entries have the time from before it. The first version recorded changes under that time, so an independent test
  read a put at an `as_of` 2 s before it was sent. Now such a change adds an interval for its range, from group time to the latest time that may be true, in which reads get 410.
  Recording it under the latest time would be wrong if the clocks were ahead; a reset would lose the undo just when it is needed; and refusing the writes would make history cost availability.
  A single interval per tenant failed in the simulation: two events hid the time between them, which had been readable.
  Short outages cause such intervals too, which we had not expected. In `TestRandomFaultsWithExtensions`, a restart of all nodes left one of 2 s with both drivers, and 42 and 22 reads in it got 410.
  By the code, `measureOutage` returns an unbounded time until it has a gateway's sample and the witnesses' answers, and writes apply meanwhile. Not tried: delaying the writes of tenants with a history for that moment.

## Quota

Only the current keys refuse a put. While keys and history exceed the quota together, each group prunes its oldest records by the same share.
That rule alone lets a revert destroy its source, since each restored key adds history. So for 30 s after a read of a past value the limit is three times the quota.

## Revert

It runs in the client: two merged lists, then conditional deletes, then conditional copies with `as_of`. A server-side job would need its own state, failover and progress reports, and would gain no atomicity.
A first pass writes nothing, so a range without history refuses the whole revert.

## Measurements

`BenchmarkHistoryPuts` and `BenchmarkHistoryReads` in `test/api`: 6 control nodes, 6 storage nodes, one gateway and the client on 8 cores of a busy virtual machine (steal 1.4 to 2.5%), values of 200 bytes. CPU is that of all servers.

| 100,000 puts, µs of CPU per put, 4 alternating runs | Without history | With history |
|---|---|---|
| new keys | 275, 252, 282, 227 | 301, 412, 274, 424 |
| replacements | 274, 242, 285, 259 | 359, 348, 323, 358 |

| Median of 3 runs | 10 keys | 1 key, 100,000 versions | 200,000 keys, all replaced |
|---|--:|--:|--:|
| get, µs of CPU | 390 | 275 | 344 |
| get with `as_of` | 439 | 500 | 1,178 |
| 10 versions | 392 | 435 | 606 |
| all versions of a key | 2.9 ms | 564 ms | 2.6 ms |
| whole list | 2.7 ms | 2.5 ms | 1.29 s |
| whole list with `as_of` | 3.4 ms | 2.6 ms | 2.49 s |
| revert, dry run | 5.3 ms | 4.0 ms | 3.4 s |
| revert | 25 ms | 19 ms | 47 s |

The gets use HTTP/1.1 on 8 connections. Those of the past among 200,000 keys each read another value, which the gateway probably has to fetch.

The largest gap is the revert: 990 µs of CPU per key, against 350 for a put. Its profile has no peak. The gateway spends 13% in the read of the past, and the rest as in any copy, which shares no batch with others.
On the command line and a saturated machine, a revert of 50,000 keys took 17.5 s, and their import 16.1 s (one run). A batch of copies is the next step.

## Checks

Of 16 mutations of the index's rules, the unit tests caught 14. One survivor showed a missing assertion, that a move keeps the start of a range's history, which was added.
The other removes the reset at a suspension, and has no visible effect, because the repair that ends a suspension resets again.

The simulation keeps histories in every second seed, and caught both planted defects (a record without a reference in seed 1, an import without records in seed 13).
Its first violation was the check's own: after an upgrade each group starts its history in its own second, so a list can get 410 for a time at which a get of one key succeeds.

## Not done

- A version cannot be read by its number, so of several in one millisecond only the last is readable.
- The planner of ranges counts heads, not history records. A hot key's history stays in one group.
- A page of the past has no bound on the keys that it steps over, other than its timeout.
- Backups have the period, and no records.

## The time of a write after an outage

Such a write has a group time from before the outage, and `/v1/versions` showed it unmarked. Replacing it by a later time would contradict the cursor and `as_of`, which use the record's time, and the true time is not known.
The version now also has `latest_written_at_ms`, the end of the stored uncertain interval, so nothing new is stored.
