# Gaps in the tests (KB64 to KB69)

Found by a review of the project's records. A model reviewer that wrote none of these tests read each change: was the test wrong, and is its replacement as strict?
The repairs below are that reviewer's own, and have had no second review.

## Fault tests that changed after a failure (KB65)

| commit | verdict |
|---|---|
| 3637cfa | Stricter. The old scenario stays, and a scripted one and a package test cover the pins. The package test was seen to fail without them. |
| 0604752, 438310e | The tests were wrong: one group's report says nothing about another group's sample. The assertions are unchanged. No fault test asserts anything about a TTL that starts before its group samples a step. |
| 087bc66 | The set-up was wrong, because it could roll nothing back. As strict. |
| c31fc79 | As strict. Damaged logs need the flag, `salvage_test.go` checks the refusal without it, and every key's value and version are still compared. |
| 849f0aa, 5a942be, 89aa283 | Races in the tests. As strict: the same states and exit messages are required. |

## Relaxed checks of the simulation (KB66)

| relaxation | verdict |
|---|---|
| 1e30792 stops the processes of KB35 | It hid a bug. **Removed**, and 60 new seeds pass. But 33 seeds with far more second processes never met its condition, so only `TestReplacedHalfOfControlNodesExitsWithoutLeader` is evidence of the fix. |
| An expiry may precede `expires_at` (KB18) | It hid a bug, and was too wide: one clock that was ahead excused every later TTL. **Narrowed:** an offset of an hour excuses only an `expires_at` that shows it, and 60 new seeds pass. An offset of 3 s still excuses all. Without the exemption 7 of 60 seeds fail, each with jumps of all control clocks. The simulated gateways send no clocks, so [that fix](wrong-clocks.md) is not simulated. |
| 0cf24a9 exempts lists from I4 | The check was wrong. A list at a lagging leader does not prove that its head was still current. The exemption needs a recorded lag, and linearizability and I5 still apply. |
| Runs with KB33 skip convergence | Stays while KB33 is open. It needs the injected damage and a conflict with a copied replica. The history is still checked. |
| Rollbacks first let every voter receive the log | Stays while KB5 is open. It avoids that bug, and the test was not wrong. |
| 90cea48, a741e70 make a scrub one event | Needed for replay, but weaker: no simulated fault or write falls inside a scan. |

## Changes since 77eb4b2

| change | verdict |
|---|---|
| The oracle of I1 excuses a removed file (3a8941f, c00d6d6) | The oracle was wrong. Only a removal of that body's file during that request counts. |
| The simulation's wiring | It passes the new inputs and registers with feature level 2, so level 1 is simulated only until the nodes register. No check changed. |
| Clock tests expect 200 instead of 503 | Stricter. No fault test now expects the 503 of a pending step. |
| Terms are parsed as floats; the revocation test waits for the map (03bce84) | The first pattern missed terms with an exponent. The wait is set-up, and the assertions are unchanged. |
| `TestBodyIsCollectedOnlyAfterItsDownloads` | Stricter: it requires the whole value, and then the collection. |
| A receipt key is retired by a renewal (b7fdbc5) | The set-up relied on a bug. The same status text and recovery are required. |
| Five removed safeguards in `test/planted` follow the code | Four are caught. **"scrub of table files" was not:** the new page checksums found the flipped bit when the small table was opened. `TestScrubReplacesOnlyTheDamagedReplica` now uses a larger table, and fails without the safeguard. |

The planted defect "collection without pins" has the same new substitution as its safeguard. Its scenario was not run in this review.

## Tolerances (KB67, KB68)

- **Truncated gets** (8804cd7, 037572b) hid KB50. The exemption is **removed**, so a test that allows no failed request allows none of them. The other entries of KB67 already had reviews, and are unchanged.
- **An early expiry** may now be 10 ms instead of 1 s, for rounding. The bound counts from the client's call, so a slow request only loosens it. 1 s stays with wrong clocks, with leaders of 77eb4b2, and in `historycheck`, whose nodes have separate clocks.
- **A late expiry of 2 s stays.** A clock sample may lag by 1 s, and [a TTL is lengthened](network-delay-shortens-ttl.md) by up to 1 s. Both grow with load.
- **Replies of 12 s stay.** The measurement includes the transfer and the client's scheduling, and a gateway's deadline is 9 s. Only `historycheck -stable-endpoints` and the soak scripts check 10 s.
- The rollback scenarios still record no history. `check-connections.py` still fails if no copy is reachable during a download, which must be compared with the faults' times.

## KB64 and KB69

Both remain. `.ci/run` runs neither `make fault-test` nor `make simulate`, which is how the uncaught safeguard went unnoticed. This review ran no soak.
Of ten fault tests that ran with the stricter checker, nine passed. `TestFullLoadCausesNoElection` saw an election on 3 shared cores at a load average of about 400, as in KB69; its history was correct.
The skips for missing tools are unchanged.

Tests that failed only sometimes:

| test | cause | state |
|---|---|---|
| `TestWritesStayCorrectWhileTheirRangeMoves` and its neighbors | A stall of 1 s cancels a move, as designed. | They repeat a canceled move up to 5 times. |
| `TestReplicaWithWrongRecordOfTheWholeGroupIsReplacedAtItsStart` | From reading: a later entry overwrote the planted damage, or the replacement ended before the check. | It plants the damage again, and looks for the store that was set aside. |
| `TestShutdownFinishesRequests`, the tests of `bench` | A stall exceeded a timeout of the product. | The tests lengthen that timeout. |
| `TestSocketThatIsNeverEmptyDoesNotAgeNewInput` | It included the longest earlier wait. | It resets that wait. |
| `TestShutdownAnswersIdleConnectionsWhileRequestsArrive` | A stall of 1 s is the quiet period that closes connections. | It skips if it has measured such a stall. |
| `TestConformance/concurrent-connections` | A read timed out once, at a load average over 200. Its 60 s counted from the dial, and a connection lasts for up to 17 rounds. A lost response was not ruled out, but 1,800 more rounds had none. | The 60 s count from each request. |
| `TestControlNodeExitsWithoutItsDirectory` | The running node created a file in a directory that the test was removing. | The removal is repeated. |
| `TestFullDisks` | Each background `reconcile` met a fault, or was canceled at the end. | It also requires one under load after the faults, and keeps the load until a background call has succeeded too. |
| `TestOneVoterDownAndOneWrongClock` | The node with the wrong clock became leader between a put with a TTL of 3 s and its get, which waited 3.6 s and rightly got 404. | A fault of the product: a new leader could not decide between two voters. [Fixed](../clock-outages.md). |
| The planted defect "one node omits references, and one list suffices" | Caught in 1 of 4 runs. From reading, shared scans ask one fixed replica, which depends on the leaders and need not be the defective node. | A second substitution makes them ask that node first, also in the variant that must pass. |
| `halt_lists_one_history` | The two voters whose disks it keeps were stopped before they had the last 7 entries (index 55 instead of 62), so `declare-lost` lost those puts. | It waits until both have applied the last entry. |
| `old_disk_diverges_silently` | Since terms are random, it passed whether or not two starts reached equal terms, and also without any term in the metrics. | It requires equal terms, or at least 8 different ones in 9 starts. |
| Three tests of `rpc`, one of `storage` | A pause of the whole process for 4 s exceeds the connections' stall timeout. | Open; they passed with pauses of 1.5 s. |

Several were found by pausing the test processes at random, for up to 1.5 s and up to 4 s.

## Open bugs that had no script

- **KB33:** `kb33_wrong_replica_stops_group` changes an entry in one follower's log, stops another voter and starts a scrub. All gets then get 503. It passes without the change, and with all voters running.
- **KB47:** `kb47_disk_cache_reveals_reads` puts the storage nodes on a loop device, whose image is cached. A get of 100 KiB took a median of 1.9 ms after another tenant's get of the same bytes, and otherwise 2.7 ms.
  The difference vanishes if the cache is emptied between the two gets. On a busy machine, one run with 400 probes stayed below the threshold, so the script makes up to 700.

## One attempt at KB29 and KB60 to KB63

None reproduced. The cluster had 5 control nodes, 5 storage nodes, one gateway and 2,000 keys, and 16 clients sent about 200 requests/s for 3 minutes. That says little about full size, and no packets were lost at random.

| entry | fault | result |
|---|---|---|
| KB29, KB62 | A rolling restart of the domains in 84 s; one domain cut off for 15 s | 20,088 requests, none failed, the slowest took 3.3 s; no node counted as dead |
| KB60 | 5 graceful restarts of the gateway | No reset; only refused connections while it was down |
| KB61, KB63 | All of these | No process exited by itself. Peak resident memory: 182 MiB for control, 55 MiB for storage, 283 MiB for the gateway |
