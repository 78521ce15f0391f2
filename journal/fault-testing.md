# Checking the promises from outside

## Problem

The promises must be checked through the public API, on real processes, by code that shares nothing with the product,
for runs of up to 30 minutes. A check that cannot fail is worthless, so each must be seen to catch a defect.

## Writes with an unknown outcome

The usual treatment gives such a write an infinite return time. porcupine then tries every subset of the k open writes at
each later step. This was reasoned from its search order, not measured.

| option | result |
|---|---|
| Infinite return time | Up to 2^k states. A partition leaves tens of unknown writes on one hot key. |
| Drop the unknown writes that nobody read | Unsound: an unread put explains a 412, and a delete leaves no value to read. |
| Close them after the gateway's deadline | Assumes a bound that the API does not promise. |
| **Chosen:** a put whose value was read becomes an ordinary operation; the model applies any other only when a reply needs it | The whole unit suite, which has a key with 600 unknown writes, takes 1.1 s under the race detector. |

Every put of a key has a distinct value, so a read identifies its write. porcupine's memory is quadratic in a key's
operations, so hot keys are replaced after 1,500. List entries are too many for the search, and are compared with real
time only.

## Keeping the checks from being vacuous

- A gateway's cache answers a get after every copy is lost. So the final pass also locates every live key.
- A later put of the same value restores a collected body. So a key that keeps a shared value retires it from the pool.
- A closed loop stops when one group stalls, and then tests nothing. Tasks start on a schedule, up to 512 at once.
- `net/http` repeats a request with an `Idempotency-Key` by itself. A 503 on a second connection therefore counts as unknown.

Planted defects showed that two scenarios, both passing, did not test what they were written for:

| defect | why it was missed | change |
|---|---|---|
| Collection with an incomplete reference list | The bodies were still pinned by their puts, because no fence had passed since. | Reconcile before the index group goes down. |
| Reads from a deposed leader | Every gateway learned of the new leader before a write committed there. | One gateway reaches only the old leader. |

## Dropping unsynced writes

| option | result |
|---|---|
| SIGKILL | Keeps the page cache, so it cannot show a missing fsync. |
| An in-memory file system inside the process | Not the product's binary; the packages' own tests do this. |
| A FUSE file system that buffers writes | Another implementation to trust. Not tried. |
| **Chosen:** ext4 on a loop device per node, stopped with `EXT4_IOC_SHUTDOWN` and no log flush | 0.2 to 0.4 s for 12 nodes. It catches a missing fsync of bodies and of the log. It needs root. |

It does not model a disk that reorders or tears writes in its own cache.

## One-way partitions

Dropping one direction's packets soon stalls TCP in both, so it behaves almost like a symmetric partition. Dropping only
the connections that one side dials leaves a node that hears everything and can answer no Raft message. Only that kind
found a defect: such a root voter still named a leader, so nodes kept following its frozen map, and puts on the majority
side failed with a stale epoch for as long as the partition lasted. A first directed test passed, because a standing
leader keeps sending entries without acknowledgements; the map freezes at once only under a new leader.

## Other defects found

- A paused gateway's read deadlines passed, and it answered valid requests with 400.
- The gateway's poller lost a wakeup. `EPOLL_CTL_MOD` wakes nobody for an item that is still on the ready list, so input
  that arrived just before the poller went to sleep waited for the next event on any connection. Load hides this: every
  fault scenario passed, and one conformance run on 2 busy cores failed. The first guesses, a starved test client and
  head-of-line blocking, were wrong; `ss` showed unread input. Two requests 0 to 400 µs apart on an idle gateway reproduce
  it in 4 of 5 runs of 10 s, and in none with a second `epoll_wait` after the gate opens.

## Cost of a history

A 60 s run at 2,000 tasks per second has 231,000 attempts and is 25 MB compressed. Loading and checking it takes 6.2 s and
350 MiB on 2 cores. [independent-check.md](independent-check.md) has the figures for 30 minutes.

## Failover gaps

`TestFailover`, 6 control nodes with 6 index groups, 6 storage nodes, about 480 requests per second, on 16 cores shared with other clusters
(load average 30 to 60). A gap is the longest time between two answered requests of any tenant. Without a fault it is
about 0.2 s, because the least busy tenant is that idle. Three samples each:

| fault | get gap, s | put gap, s |
|---|---|---|
| Index leader killed | 0.47 to 0.56 | 0.53 to 0.68 |
| Index leader paused | 0.55 to 0.66 | 0.56 to 0.71 |
| Index leader cut off | 0.49 to 0.54 | 0.53 to 0.60 |
| Storage node killed, paused or cut off | 0.14 to 0.25 | 0.30 to 0.40 |

With two of a body's members down, its put succeeded after 2.1 to 2.7 s (three runs).

## Reply times on starved cores

With four clusters and two race-instrumented clients on 2 cores of a machine at load average 70, `TestSymmetricPartition`
failed `replies-conform` in both runs: attempts took up to about 12.3 s against a bound of 12 s. No other promise was
violated. The client's own delays count towards that time, so the gateway's share was unknown. The scenario was moved out of
the short suite, with its bound unchanged; the review below measured the share.

## Second review of changed tests

The review was independent of the work on these tests and on the product.

| change | verdict | now |
|---|---|---|
| Simulation, I4: only barrier reads extend a head's lifetime | The reason holds, and `TestGetOfACollectedBodyReadsTheHeadAgain` covers the gateway's side. But it exempted every read with a confirmed term, 70% of the gets. | A read is exempt only if a leader had applied less than another replica when it was sent. |
| Simulation, I1: a flipped copy is exempt from the receipt check | Too wide. No run could fail for a receipt on a corrupt copy, and the checker took any upload for a repair. | The checker reads the node's files. Only a flip during the request is exempt. Renewing a corrupt copy fails 4 of 100 seeds, and keeping one in place of an upload 17. |
| `TestSymmetricPartition` only in the full suite | The late replies have no cause in the product, but `make test` lost its only partition. | The short suite runs it again and checks everything but the reply time. The full suite keeps the bound of 12 s. |

**Reply times.** With 4 clusters and their race-instrumented clients on 2 cores, 4 of 12 runs exceeded 12 s at the client (at most 13.6 s),
while no request spent more than 9.5 s in a gateway operation. With the clients on other cores, and 8 busy loops in their place, 8 of 8 runs passed.
The slowest request then took 8.885 s at the client and 8.858 s in the gateway. The first guess, that a prefetch and its operation each get 9 s, was wrong.

**`TestTwoMembersKilled`** failed 2 of 48 runs on 2 starved cores, both times in the checker. In the first seconds a tenant has few keys, so a stall
leaves 30 to 40 concurrent gets on one, and the search exceeded its 60 s. The search now omits the gets that others imply (`selectSteps`), and
accepts both saved histories in 0.2 s. It agrees with the exhaustive search on 5,000 random histories. The one earlier failure left no log, so
that it had this cause is likely and not shown.

**`TestForgetfulVoterJoinsStaleMinority`** caught a skipped rejoin in only 1 of 6 runs. When the partition healed, the kernel retransmitted what the
paused leader had sent, so the stale voters caught up. They now stay cut off from it, and 6 of 6 runs catch the defect.

**The simulation hung** on 2 of 1,500 seeds, with 55 million queued events. It looked like a storm of Raft messages, and was the simulator: a short pause
that replaced a long one left a context's cancellation postponed, and a retry loop spun in zero virtual time. Both seeds pass with the fix.

The last three changes, and the replacements in the table, came from this review and have had no further one.

## Second review of the later test changes

A separate review read the changes to the checker's search, the skipped-rejoin scenario, the simulation rules, the planted head cache defect and the scrape target test.
All are as strict as before or stricter, with one exception: in the short suite, `TestSymmetricPartition` does not check the reply bound. The full suite does.

## A scenario that a speed change weakened

Once surviving members waited for the fence before they listed, `TestUnreachableIndexGroupStopsCollectionOnly` passed with its planted defect: no fence comes while a
group is down, so no node with bodies made a pass. The scenario now also pauses each storage node until it is suspect, which makes it list at once. Its checks are unchanged.

`TestFullLoadCausesNoElection` depends on its nodes getting CPU time. It passed at load averages of up to about 150 on 16 shared cores, and failed once at over 400, where one group held
an election and kept its leader. Its limits were not changed.

## Second review of the changes since `2840615`

The review was independent of the work on them. None is weaker, so nothing was restored.

| change | verdict |
|---|---|
| Pauses in `TestUnreachableIndexGroupStopsCollectionOnly` | Stricter. They follow the wait for repair, so they cannot cause the repair that it expects, and no limit or check changed. The planted incomplete list was caught in 3 of 3 runs. |
| The planted defect "unverified bytes" quotes `CompareHashes` | It removes the same check, and was caught in 3 of 3 runs. |
| The simulation stores through `ReadUploads` | As strict: it is the product's path, and every receipt still reaches the I1 check. |
| Statements moved out of `if` headers in the simulation and its oracle; `Read` without a destination | The same statements in the same order. |
| `controlLoopVolume` in place of `shutDownFileSystem` | A power loss makes the same ioctl request, behind the same check of the device. |
| `DelayNodes` rejects connections that bypass its proxies | Stricter: all traffic between nodes now gets the delay. `TestFailoverWithSlowRoundTrips` is unchanged, but is skipped without `nft`. |

The review then added `HEAD`, `Range` and more value sizes to `test/history`. Only `historycheck` enables them, so the scenarios draw the same tasks and values as before.
That addition has a bad history in the unit tests, and has had no further review.

## Second review of three unit tests

| change | verdict | now |
|---|---|---|
| `TestPeriodicPassesAreSpreadByNodeAndNotReplicated` | It follows a change of design: a node audits its 32 placement groups together, so the old tolerance of 3 groups cannot hold. It is stricter in checking every second, one pass per member and a separate second for each node. Its tolerance of three nodes' passes was wider than needed. | The tolerance is two nodes' passes. |
| `TestGroupWithOneLiveMemberGetsAnotherAtOnce` | Surviving members no longer get repair orders, and the test checks exactly who does. But it no longer required any repair order, so the check of their priority could pass on none. | Each node's first order must be a repair. |
| `TestImportContinuesOnlySameContent` | It gained a check of the values, and lost the one for surplus keys, because the failed import may now write past key 70. Values left by earlier steps could also satisfy it. | The store is cleared before each step, and must then hold exactly the records that were not resumed. |

## Connections that bypassed the delay proxies

`TestFailoverWithSlowRoundTrips` once failed its precondition: a delete took 28 ms, where two round trips take 40. The nodes advertised their proxies, but still answered on their
listen addresses. A seed, or the remembered address of a leader, is used for as long as it answers, which is right for the product. In 3 of 3 runs `ss` showed 40 or more direct connections
from nodes of all roles, and the delete took 26 to 27 ms. So the scenario had been running with only some of its connections delayed, and the precondition can have passed only through other delays.

`DelayNodes` now rejects every node's connections to those addresses with a firewall rule. In 3 of 3 runs no direct connection remained, and the delete took 60 to 76 ms.
The scenario passed 3 of 3 runs with its limits, timing, workload and seed unchanged. Its 12 failovers stopped gets for 0.54 to 0.66 s and puts for 0.59 to 1.08 s, on a busy machine.

The additions to `test/history` for HEAD and Range requests leave the checks of whole gets as they were, and compare a range with the bytes of its put. The `nft` rule of the delay proxies makes its scenario stricter.
