# The targets after 33871786

Each target of the work that followed release 33871786 is **met**, **missed**, **not tried**, or **not shown**: built or run, without evidence that decides it.
A model that wrote none of the product compiled this from the journal, the docs and the code, and ran no measurement. Most figures are single runs on a shared machine; each source has its method.

## Losses and wrong answers

| target | verdict | evidence |
|---|---|---|
| One checksum from the gateway to every apply | met | [entry-checksums](entry-checksums.md), [typed-commands](typed-commands.md), [time-checksums](time-checksums.md) |
| A continued import undoes no write; other stores' exports are read or refused | met. Only etcd's format was checked against its program. | [transfer-checkpoint](transfer-checkpoint.md), [import-formats](import-formats.md) |
| A key reaches no other route or namespace | **missed in part:** it changes no other namespace, but two keys of cloudflare-go still read a list or a description | [its note](bugs/sdk-key-deletes-other-data.md), `sdk_rewrites_key` in [known issues] |
| `declare-lost` with silent nodes; a repeated `control init` | met | `declare_lost_ignores_silent_storage`, [its note](bugs/second-init-leaves-old-tenants.md) |
| Suspensions and paused virtual machines | met with stubbed clocks, but for three cases that have a proof. No real machine was paused. | [stopped-clocks](stopped-clocks.md), [pause-checks](pause-checks.md) |
| The paused client, the admin token, old tables, three remainders of recovery, a cluster's copy, nginx's trailers, the disputed TTL, silent witnesses, outages of over a week | met | [bugs/](bugs), [rollback-witnesses](rollback-witnesses.md), [clock-package](clock-package.md) |
| Ignored input, hidden files, the status of missing bodies, the host's limits, seed 9103767 | met; btrfs is only declared unsupported | [its note](bugs/routes-ignore-input.md), [missing-bodies](missing-bodies.md), [runtime-tuning](runtime-tuning.md), [simulation](simulation.md) |
| Each fix has a test in CI that fails without it, and an independent attempt to break it | **not shown** for every fix: no list pairs them | |
| The known losses are only proven cases and three accepted ones | **missed** by four rows: `leader_serves_wrong_record`, drifting control clocks, control clocks behind after a full outage, and an expiry that is 60 ms late | [known issues], [clock-drift](clock-drift.md) |
| No speed work while a loss is open | **missed:** those cases, and gaps after a pause, were open during it | [pause-checks](pause-checks.md) |

## The structure of the code

| target | verdict | evidence |
|---|---|---|
| CI runs the scripts on losses, the planted defects and 200 seeds within 35 minutes; the simulation has the real wiring | met with warm caches, in about 30 minutes on 32 cores. That no test is flaky is **not shown**. | `.ci/run`, [rollback-witnesses](rollback-witnesses.md) |
| Typed commands, a frozen fingerprint, apply in four steps; a storage id and one redundancy policy | met | [typed-commands](typed-commands.md) |
| Admission, a reader and a writer; authorization in the core; one retry loop | met; `CallAdmin` keeps a loop of its own | [gateway-structure](gateway-structure.md) |
| No code for running beside earlier releases | met: 161 lines deleted, and about 104 added | [release-compatibility](release-compatibility.md) |
| One package each for clocks, witnesses and peer health | met | [clock-package](clock-package.md), [rollback-witnesses](rollback-witnesses.md) |
| One meaning for each name; no numbered ids outside the journal | ids met. Names **missed:** *renewal* still means an expiry, credentials, an affinity and a token's confirmation; *generation* a recovery, a replica's id and two local counters; *witness* also a source of uptimes. | the code |
| A README of under 1,000 words; the split manual; the journal's index | met: 935 words | |
| The existing suite passes with its checks unchanged | **missed:** the clock model runs only at level 3, seeds from level 2 get no damaged entry, a planted defect may take 1,000 seeds in place of 100, and the budget may recover in 16 updates in place of 10 | the tests; [independent-check](independent-check.md#checks-that-had-become-weaker) has four others that were restored |
| `mixed` is no slower | met, within about 10% of noise | [gateway-structure](gateway-structure.md#the-whole-restructuring) |
| The number of removed lines is recorded | met, but none went: 71,280 lines became 76,453 with the fixes, and before the new features | the same |
| A reviewer follows a put and a get without going back and forth | met for a put; **missed** for a get | [below](#a-put-and-a-get-as-read) |

### A put and a get, as read

At 878bea38, through the gateway, and apply on a replica. A connection and a stream both reach `Exchange.callHandler`, and the same handlers from there.

A put reads forward: `serveTenant`, `servePut`, `CheckedPut.Store`, `commitWrite`, `attemptWrite`, `applyCommand`. Only its failures need other files: `attemptWrite` interleaves the pause survey, a client's deadline and increments,
and a status is interpreted twice, by `evaluateResult` and `convertStatus`. `refuse(nil)` means that an increment is admitted.

A get reads forward up to `httpio.SuspendGet`, and then goes back and forth:

1. The reader must return through four callers to `httpserver/suspend.go`, which calls `httpio/get.go` again, by an interface.
2. Two methods named `RunTask` continue it, the holder's and the exchange's. Which one `resume` is shows only in `startSuspension`.
3. `readpath/get.go` has three steps that `httpio` calls apart, and `Get.Respond` leads back to `httpapi/get.go`, and from there to `tenant.go`.
4. Admission starts in `runOperation`. It ends there, in `startGet` or in `holder.RunTask`, depending on the request.
5. `lookUpHead` takes `hasFirstResult`, because `StartLookup` has made the first attempt of a retry loop that is inside another.
6. `EndIndexCall` reads as timing, but may sleep and refuse the get. `CheckRevocation` takes a round trip, although `Request` says that methods named `Check` never wait.

The comment on `holder` names the order, and the first four are the price of a [get without a task](suspended-gets.md).

## Peak traffic

[docs/performance.md](../docs/performance.md#at-peak-traffic) has the table that `scripts/measure/run-survey.sh peak` repeats. **As a whole it is missed.**

| target | verdict | evidence |
|---|---|---|
| Goodput of 85% over HTTP at 2 and 4 times saturation | met: 86 to 111% | [load-control](load-control.md), [cheap-overload](cheap-overload.md) |
| 70% with blind retries | met for gets, 77 to 90%; **missed** for puts, 65%, and over HTTPS, 58 to 73% | [cheap-overload](cheap-overload.md) |
| 95% over streams, and a refusal in 20 ms | **missed** in some runs: gets from 86%, 1 MiB puts from 41%; refusals take 2 to 51 ms | the same |
| The same behind the shipped proxies | **missed:** 64 to 84%, and not measured after the later changes | [load-control](load-control.md) |
| Normal within 3 s of an overload or a pause | met, 0 to 2 s; **missed** for 1 MiB puts over HTTP, 3 to over 7 s | [cheap-overload](cheap-overload.md) |
| A light tenant loses nothing | met for small values; **missed** beside 1 MiB puts on its stream, up to 10%, and behind the proxies, 11 of about 250 | both |
| A stalled group fails no other request; a relay within 1 s | met: none; 0.56 s | [load-control](load-control.md) |
| A slow leader hands over within 5 s, is named, and delays no other group; a distant one has no effect | met: 3.9 to 4.0 s | [slow-leaders](slow-leaders.md) |
| A domain's repair fails no request, at most doubles p99, and takes 3 times its idle duration | **missed:** 2.6%, 4.2 times, and about 10 times | [background-bursts](background-bursts.md) |
| The same for its return | **missed:** none failed in the last run, and up to 41% before; p99 rises about fourfold | the same, [known issues] |
| An expiry of 400,000 keys or a purge fails no request | **missed:** 2% in 1 of 4 runs. The purge failed none, but at a lower load. | the same |
| A rolling restart fails none; normal within 5 s of a full restart's elections | **missed:** 0.03% were late; met: 3 s | the same |
| At most 3% at normal load | met for load control, 2.5% of all servers; **not shown** for the background budget | [load-control](load-control.md), [background-bursts](background-bursts.md) |
| A voter rejoins after a clean stop while another is down | **missed:** the design gave two leaders in the model, and was not built | [clean-stop-tokens](clean-stop-tokens.md) |
| Writes with one damaged replica and one that is down | **missed:** not built | [entry-checksums](entry-checksums.md#writes-with-one-wrong-replica-and-one-that-is-down) |
| A stalled download delays no restart; late input resets no response | **missed:** up to 10 minutes; met | [its note](bugs/stalled-download-blocks-gateway-restart.md), [its note](bugs/close-resets-last-response.md) |
| A starved gateway fails before 9 s | met: 6.1 s | [load-control](load-control.md) |
| The scripts pass unchanged | **missed:** those of the repair and the expiry fail in about 1 of 4 runs, and `domain_loss_under_load` in 2 of 2 on 8 cores (it passed its one run on 32) | [known issues] |
| Histories under these events keep every promise | met under overload; **not tried** for a domain's loss at a recorded peak load | [load-control](load-control.md), [independent-check](independent-check.md#what-is-promised-and-what-checks-it) |

## The cost of requests

The scores are from [docs/performance.md](../docs/performance.md#against-the-last-release), and [final-figures](final-figures.md) has their runs. **Every target for a score is missed.**

| target, against 33871786 | verdict | further evidence |
|---|---|---|
| `small`: 3 times over streams, and 2 times over HTTP | **missed:** 1.83 and 1.13 times | [get-stages](get-stages.md), [direct-waits](direct-waits.md) |
| `writes`: 2 times | **missed:** 1.19 times over streams, and 0.92 over HTTP | [index-write-cost](index-write-cost.md) |
| `dominant`: 2 times | **missed:** 1.11 times over HTTP, and 1.26 over streams | [suspected-regressions](suspected-regressions.md) |
| `mixed`, `large`, `cold`: 1.5 times | **missed:** 1.27 (1.25 over streams), 1.22 and 1.16 times | [bulk-bytes](bulk-bytes.md) |
| `spread` on 600 nodes: 2.5 times | **missed:** 1.19 times | |
| Half the p99 of `small` at 30,000/s | **missed** for gets: 5.9 ms over streams and 7.7 over HTTP, against 5.6. Puts: met over streams, 18 ms against 38; **missed** over HTTP, 20. | [write-rounds](write-rounds.md) |
| The limits hold up to 80% of saturation | **missed:** 54 to 56% | |
| Against the best peer: 3 times on the mix, 2 on 1 KiB gets, 1.5 on 1 KiB puts | **missed:** 1.9, 1.5 and 0.8 times; multiplexed, 1.4, 0.9 and 0.5 | [final-figures](final-figures.md) |
| At most a tenth more memory | about met on `small` and `writes`; **missed** by the gateways of `spread`, 17%, and the control nodes of `large` and `cold`, about 30% | |
| Request counts as records, streams, one get path, chosen placement, a cluster-wide rate limit; each timed alone | built; some parts were timed only together | [request-count-records](request-count-records.md), [streams](streams.md), [get-path](get-path.md), [chosen-placement](chosen-placement.md), [cluster-rate-limit](cluster-rate-limit.md) |
| A write round toward 2 ms of CPU time; cheaper read rounds | **not shown:** 1.4 ms, by another method than the 5 ms; a read round still takes about 280 µs | [control-rounds](control-rounds.md) |
| One gateway scales to 16 cores | **missed:** 220,000 gets/s over streams, against 197,000 with 8 cores; over HTTP 94,000 against 162,000 | [suspected-regressions](suspected-regressions.md) |
| Fewer passes over the bytes | met: 8 for a get in place of 12, and 26 for a put in place of 35 | [bulk-bytes](bulk-bytes.md) |
| No extra round trips | **missed:** a large get takes 5.9 to 6.3, and a put of 5 MiB 5.3 in place of 4 | the same, [write-rounds](write-rounds.md) |
| Streams and placements join the simulation and the fault tests before their tuning | met, but streams joined the simulation only afterwards | [checks-of-extensions](checks-of-extensions.md) |
| Each miss has a profile, a roofline and the designs that lost | met for `small`, `writes`, `mixed`, `large` and `cold`; **missed** for `dominant`, `spread` and one gateway's scaling | the files above |

## Edge hosts

The figures are in [docs/edge.md](../docs/edge.md#figures), and the causes in [edge-process](edge-process.md) and [change-feed](change-feed.md).

| target | verdict |
|---|---|
| The edge process, its token and cache, waits and changes, `make up`, the example and the page | met |
| 10,000 tenants on 4 connections | met |
| One cluster serves 2,000 simulated hosts, with 100,000 watchers on a gateway | met with 2,000 streams as hosts; **not tried** with edge processes |
| The p99 of other gets rises by at most 25% | met while they wait, 9 to 10%; **missed** at 1,000 notifications/s, 31 to 33% |
| A cached 5 MiB value in 1.2 round trips | met: 1.14 at most |
| A hit adds at most 0.5 ms at p99 | met on a quiet machine, 0.27 ms; up to 1.8 ms with steal time |
| A watcher learns within 20 ms | met: 9.7 to 10.8 ms |
| At most 1.5 times the CPU time of nginx | 1.48 to 1.51 times up to 10,000/s; **missed** at 20,000/s, 1.8 to 1.9 times |
| Those benchmarks use real workerd where it can generate the load | **not tried:** their generator speaks its protocol. Only the restarts used workerd: none of 8,328 requests failed. |
| The 31 cases and unstorage's driver pass in real workerd, in CI | met (`test/clients/workerd.test.js`) |
| Recorded faults through edge processes, with checks of staleness, order and feeds | met (`test/fault/edge_test.go`, outside CI). An omitted expiry, a wait for one key and edge tokens are not checked under faults. |

## Scale

| target | verdict | evidence |
|---|---|---|
| A table of where the time goes, at full size and after each big change | met once, for 33871786 with 6 million keys; **not tried** again | [where-the-time-goes](where-the-time-goes.md) |
| Within twice the hardware's limit | **missed:** 192 µs per request against 20 there, and about 350 µs at full density | the same, [large-runs](large-runs.md) |
| After a gateway's crash, work follows its writes; healthy within 10 s | met: no scan, and 5 s after its restart at full density. **Missed** after failed third writes. | [recent-pass](recent-pass.md), [repair-at-density](repair-at-density.md#not-built) |
| A leaderless group causes no more listing | met: once in place of 101 times | [background-budget](background-budget.md#two-idle-costs) |
| 110 bytes per key | **missed** up to 8 KiB, 125, and from 1 MiB, 167; met between, 107 | [compact-references](compact-references.md) |
| 8 µs per overwrite | **missed:** 35 µs up to 8 KiB, and 17 to 20 above. Heads alone take 6.6. | [index-write-cost](index-write-cost.md) |
| One disk read per lookup, with 250 million keys and an index 8 times the memory | met with 8 to 17 million keys and scaled caches, 1.08; **not tried** at that size | [index-format](index-format.md) |
| A voter is replaced in 3 minutes, and that resumes | **missed** in 3 of the last 4: 139, 200, 246 and 283 s. It resumes. | [large-runs](large-runs.md), [snapshot-files](snapshot-files.md) |
| Moves at 100,000 keys/s; a tenant of 1 billion keys spreads during its import | **missed:** 55,000; an import of 2.3 million keys did not spread, and was not repeated after the fix | [range-moves](range-moves.md#rounds) |
| Backups scale with parts, follow spare capacity, and take an hour if unchanged | **not tried** | [large-runs](large-runs.md#10-billion-keys-on-1000-storage-nodes) |
| An idle full storage node takes under 1% of a core, and starts within the repair delay | met: 0.4%; 4.5 s | [storage-wakeups](storage-wakeups.md#a-full-node) |
| A store migrates by itself, under load and across a crash | met with 150,000 keys | [compact-references](compact-references.md#the-migration) |
| Nothing breaks at 10 billion keys | **missed** by calculation: a backup would take 155 days | [large-runs](large-runs.md#10-billion-keys-on-1000-storage-nodes) |
| An offline fill, derived values, the bill for two sizes, stored bytes by size class | met | [offline-fill](offline-fill.md), [docs/capacity.md](../docs/capacity.md) |
| A fifth at full density: no wrong answer, and no failed call | met in all four runs | [large-runs](large-runs.md) |
| Its p99 is within 5 and 20 ms of the probe's, and at most twice that during the repair | **missed:** in the third run, gets took 41 to 97 ms, and 61 to 195 during the repair, beside a probe's 36 to 62 | the same |
| Its repair finishes | met in the fourth run after 15.6 minutes, but 80 s after the load's end | the same |
| 2 billion keys on 600 nodes at 320,000 requests/s through those faults: no wrong answer, and no failed call | met; 1.5% of the requests without retries failed, and 2 recorded replies took over 12 s | [docs/scale.md](../docs/scale.md#the-required-size) |
| Its p99 follows the probe's, and its repair finishes | **missed:** 290 ms at best, beside 114; 400 placement groups were unconfirmed after 22 minutes | [large-runs](large-runs.md#the-run-at-full-size) |
| 1 million requests/s | **missed:** 555,000 of 640,000 offered, during the repair | the same |

## Features for tenants and operators

| target | verdict | evidence |
|---|---|---|
| History, `as_of`, versions and revert; no cost without them | met; that cost was not timed against the code before | [key-history](key-history.md) |
| Scoped tokens and CORS, tested in a browser | met | [scoped-tokens](scoped-tokens.md) |
| 10,000 exact increments/s through 2 gateways | **missed** with 64 writers, 3,500 to 4,700; met with 256 on streams, 12,070 | [increments](increments.md) |
| Lists in reverse, between bounds and with values; atomic writes of 100 keys | met | [list-options](list-options.md), [atomic-writes](atomic-writes.md) |
| Keys of bulk requests, byte-hours, and usage for tenants | met | [metering](metering.md), [operator-interfaces](operator-interfaces.md) |
| Refusals, hot keys, request ids, slow uploads, named tokens, the audit log, tenant pages, the idle timeout | met | [hot-keys](hot-keys.md), [operator-interfaces](operator-interfaces.md) |
| A purge on request; encrypted backups; directory exports and mirrors | met; one failure of `backup verify` is unexplained | [requested-purge](requested-purge.md), [backup](backup.md#encryption), [import-export](import-export.md) |
| Erasure within a period | met, except for the names of keys in a `MANIFEST` | [erasure](erasure.md) |
| The dashboard, the installation from git, the status page | met; the dashboard was never opened in Grafana | `test/api/dashboard_test.go`, `clients/typescript/test` |
| Each operation is in the simulation and the recorded fault tests | **missed:** erasure is not simulated, and no record has `/v1/versions` or `revert` | [independent-check](independent-check.md#what-is-promised-and-what-checks-it) |
| Each is timed on small and large inputs | **missed** for erasure of a large store; met for the tenants' operations | [erasure](erasure.md#evidence) |
| The evaluation's applications run in CI as examples, without workarounds | **missed in part:** signed links, the feed, the counter and the unique index do; sessions, feature flags, a site's deployment and the data transfer have none | [docs/examples.md](../docs/examples.md) |

## The final checks

| target | verdict | evidence |
|---|---|---|
| An independent tester aims faults at each new mechanism | met for those that the source lists; **not shown** for each pair of mechanisms | [independent-check](independent-check.md#faults-aimed-at-new-mechanisms) |
| A record of HTTP, streams and edge processes at 70% of saturation keeps each promise | met, at a saturation of 2,570 to 5,767 requests/s; one expiry was 60 ms late, which is listed | [independent-check](independent-check.md#results-at-peak-load) |
| Three earlier releases open whole; the upgrade rolls; format 4 has a fixture | met; frozen at 467ac71f | [release-compatibility](release-compatibility.md) |
| Every figure is measured again, against 33871786, the baseline and the peers | met for the scores and the peers, some on commits shortly before the last; **missed** for floods, faults and single requests | [final-figures](final-figures.md) |
| The README's commands work in a fresh clone and from the archive; test durations are stated | met, except that `make test` ran only in CI's fresh clone | |
| `make test-all` on the last commit | **missed:** its targets ran separately, at 878bea38, which precedes one clock fix and one of the audits. 112 of 113 fault tests pass; `TestRandomFaultsWithExtensions` fails, because `as_of` gets 410 inside a short outage. Of the 138 scripts outside CI, 2 failed at a load of 150 and passed at a lower one. | [known issues] |
| 5,000 new seeds | **missed:** 1,938 ran, from 9400001. One found a bug of the simulation, which is fixed. **9401039, 9401083, 9401301 and 9401877 have no verdict,** and could hide a violation: porcupine's search did not end, on 580 to 940 operations of one key in the first three. | `isLinearizable` in `internal/simulation` |
| Each open bug has a test that CI expects to fail | **missed:** over half of the rows have none, 12 of them proven or accepted cases | [known issues] |

## Leads that nobody followed

| subject | lead | source |
|---|---|---|
| index | Reuse table iterators across lookups: opening and closing them is a third of a miss | [lookup-misses](lookup-misses.md) |
| | Packed secondary records, 19 µs per overwrite; hints only for callers of `from_hash`, about 5% | [index-write-cost](index-write-cost.md) |
| | One node leads all groups of an idle cell; fewer applying replicas | [control-rounds](control-rounds.md) |
| | Tombstones in stores above 1 GiB; the flush of each log checkpoint; the root group's applies of 20 to 35 ms | [full-size-scores](full-size-scores.md#what-is-left) |
| runtime | Go's monitor thread takes 6 to 8% of the control and storage nodes' CPU time; a standby thread for the storage nodes' loop, 3% | [storage-wakeups](storage-wakeups.md) has the second |
| gateway | A loop per core; pooled buffers and writes; large values on a stream without a copy | [get-path](get-path.md#not-built), [direct-waits](direct-waits.md#what-is-left) |
| | Stalls of 20 to 60 ms at 88,000/s; the prefaulter's 9 to 13% | [get-stages](get-stages.md#what-is-left) |
| | The cache's misses of large values; kernel TLS; fetching from all three members. Our own TLS record layer gains only 4%. | [bulk-bytes](bulk-bytes.md) |
| | The get p99 of `dominant`, one gateway's scaling, and cache shares that follow the saved cost per byte | [suspected-regressions](suspected-regressions.md) |
| | The index leader as the writer, for many small gateways | [chosen-placement](chosen-placement.md) |
| overload | Refusing old waiters for a turn; a stream's limit by work; a class for each tenant's new HTTPS connections | [cheap-overload](cheap-overload.md), [load-control](load-control.md#what-remains) |
| repair | The sort in `collectEntries`, a third of a burst late in a repair; fewer scrubs around a snapshot; a limit at the root group; restarts at low priority | [background-bursts](background-bursts.md) |
| | A recent pass for a failed third write; fingerprints in a node's index; the refusals at a repair's start | [repair-at-density](repair-at-density.md#not-built) |
| | A pass after a short suspicion only for the missed writes; a repair's floor by machine | [large-runs](large-runs.md#the-run-at-full-size) |
| | Resuming within a file; a faster confirmation of a new voter | [snapshot-files](snapshot-files.md#not-built) |
| moves, backups | Backups by key range, so that no part lists all keys | [large-runs](large-runs.md#10-billion-keys-on-1000-storage-nodes) |
| | Useless moves by load during an import; each move copies all stored results of its tenant | [range-moves](range-moves.md#rounds) |
| safety | Uptimes in receipts, which would cost a put no call | [pause-checks](pause-checks.md) |
| | A checksum in each head, and a store's replacement that keeps the log | [entry-checksums](entry-checksums.md#writes-with-one-wrong-replica-and-one-that-is-down) |
| | A root leader without a replica of a restored group cannot see its rollback | [rollback-witnesses](rollback-witnesses.md) |
| | Storage nodes as a third opinion on time; a logged median of the gateways' clocks | [clock-drift](clock-drift.md) |
| features | Reservations in place of increments' turns; batched copies for a revert; versions by number; history in backups and in the planner | [increments](increments.md), [key-history](key-history.md#not-done) |
| edge | A hedge for a read on a silent gateway; disconnected waiters; fewer pointers per watcher | [edge-process](edge-process.md#not-done), [change-feed](change-feed.md) |
| tests | A linearizability check that ends for the four seeds above; why a request on a stream starves; a new leader that measures an outage before it accepts writes, so that `as_of` has no gap | [known issues] |
| code | `routing/uptime.go` repeats the quorum wait of `witness.Recorder` | the code |
| | `certkv edge` and `certkv storage` share the default port 7600 | the code |

[known issues]: ../docs/known-issues.md
