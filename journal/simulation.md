# Whole-cluster simulation

The fault tests run real processes, so a failure does not replay, and one run covers a few dozen faults. The component
simulations replay, but each stops at its package's boundary. Both bugs below lie between the Raft host and the code that deletes
or creates replicas, and no other test had found them.

## Design

| Option | Verdict |
|---|---|
| Whole processes in a `testing/synctest` bubble | It would cover the real gateway and RPC layer. But goroutine order, `select` and map order stay random, so seeds do not replay without a patched runtime, and one node cannot be paused. Reasoned, not built. |
| A model of each component | Fast, but it checks the model. |
| One event loop that calls the production components, with blocking code in `iter.Pull` coroutines (chosen) | Replays exactly. The loops around the components are written a second time. |

It needed two seams: the replica supervisor became a package without I/O, and the range mover takes a clock. Pebble and the segment
store run on a crashable `MemFS`. Pebble's background goroutines change files but not contents, and did not disturb replay: 40 seeds
gave the same trace hashes in different processes with `GOMAXPROCS` 1 and 4. A seed with 60 s of virtual faults takes 0.8 s of CPU (mean of 1,500).

Each seed draws its own cluster shape and mix of faults. Some faults are injected within milliseconds of a reconfiguration or a step of a move.

Deletions are judged after the run. The history gives each put an interval in which its head certainly existed, and no copy that it
needs may disappear before that interval ends. Probing the index at each deletion was rejected, because lookups fill caches and commit time advances.

## Bugs found

**A power loss after a voter change lost the group** (1 seed in 700; no disk fault needed). The commit index is saved only with the next
write. In an idle group, the leader reported the change as done and the outgoing replica was deleted, while no disk recorded that
the joint configuration had ended. After a power loss the voters were back in it, and rejoin waited forever for the deleted replica.
The leader now commits an empty entry first, which carries the commit index to a majority's disks. Syncing at every commit of a change
would not have sufficed, because the leader would not know when its followers had done so.
Test: `TestConvergedVotersSurvivePowerLossWithoutOutgoingVoters`.

**A new group could deadlock after one disk fault** (2 seeds in 168). Creation ended as soon as the group had a leader, and a voter that
was down started empty later. Empty replicas answer no polls, so with one lost disk and one restart, too few replicas could rejoin. Without
that group there is no fence, so collection stopped in the whole cluster. Creation now lasts until every voter has its replica or has been removed.
Letting empty replicas confirm each other would also work, but weakens the rule that keeps removed replicas out of quorums.
Test: `TestCreationWaitsForEveryVoter`.

After both fixes, 2,500 seeds passed. They contained 747,000 acknowledged puts, 1.4 million deletions of copies, 96,000 crashes, 13,000 lost or
rolled-back disks, 36,000 range moves and 5,500 proposed voter changes. Another 1,500 seeds passed on a later commit.

## Wrong guesses in the checker

- "A read that returns a head proves that the head is current in the log" (3 seeds in 700). A lookup with a confirmed term reads the leader's
  applied state. While its apply task lags, a follower can list references without that head, and the body is collected. The get stays
  linearizable, but could end in 503, so the gateway now repeats the lookup with a barrier after a failed fetch.
  A read without a barrier now extends a head's interval only if no leader lagged.
- "A receipt needs a copy that the checker counts as intact" (14 seeds in 1,500). In 12, a bit flipped while the request was in progress. In 2, a renewal
  verified a copy seconds after its flip, presumably because the next append had rewritten that block. The checker now reads the files to decide whether a copy is corrupt.
  [fault-testing.md](fault-testing.md) has the review of both rules.
- "Porcupine decides every history in seconds" (seed 9103767 of 33871786, which never ended). One key had 193 operations, among them 17 writes with unknown outcomes
  that nobody read, and the search tried their subsets. A separate search with reductions found and verified an order without any of them, so it was no violation.
  The checker now tries without those writes first, and the seed takes 1.3 s. That alone would still hang on a real violation of this shape, so a second bound lets each such
  write take effect any number of times: what fails even then is rejected. The full search runs only between the two bounds. On 3,000 random histories the verdicts equal the full search's.

## Removed safeguards

Each row is one change, built with `go test -overlay` and run with seeds 1 to 24 and 60 s of faults.

| Removed | Seeds that failed | Mostly reported as |
|---|---|---|
| The pin of a put | 24 | I4 |
| The fence: commits below the epoch floor | 23 | I4 |
| The completeness check of reference lists | 23 | I4 |
| Stored results | 22 | I6 |
| The gateway's term confirmation | 1 | I5 |
| The second domain of a certificate | 24 | I1 |
| The fsync of bodies | 22 | I1 |
| Previous members keep their copies | 21 | I4 |
| The freeze of a moving range | 9 | I2, I5 |
| The checksum of a read body | 5 | I3 |
| Rejoin | 4 | I2, I4, I8 |
| The median of clocks, replaced by the maximum | 4 | I4, I7 |
| The read barrier of lists | 1 | I5, I7 |
| Pinning every copy after a restart | **0 of 150** | |
| The read barrier of reference lists | **0 of 150** | |
| The leadership check after a list's read | **0 of 96** | |

The term confirmation and the list barrier were first caught by 0 of 24 seeds: an isolated leader steps down about when its successor
is elected, and gateways leave it at the first timeout. One fault now isolates a leader and stalls its timer, and reads sometimes go to any
node that believes it leads.

The last three rows are gaps. The first needs a witness to restart and finish a pass while a commit with its old receipt is still in flight. The
second is probably redundant for deletion, because a snapshot that has applied the floor holds every put below it (reasoned). The third is
a real bug that a review found and the simulation did not; a fault aimed at it (a transfer from a leader with slow reads to one with slow apply) did not
help in those 96 seeds and was not kept. Each of the three now has a scripted test, and `test/planted/safeguards_test.go` checks that it fails without the safeguard.
No defect was planted for I9, whose check only bounds the size of root entries and looks for body hashes in them.

## Damage and operator mistakes

Faults that the cluster must survive unattended are mixed with the others. Those that may end in a refusal run as one scenario after convergence, so the
convergence check keeps its strength and the ordinary history check judges them. `test/planted/simulation_test.go` has a defect for each kind; seeds 1 to 4 caught all nine.
They found two losses, described in [replica-integrity.md](replica-integrity.md).

Two guesses were wrong. A rolled-back majority cannot fork a group, because rejoin needs a further voter: it takes 4 of 5. And a put that was acknowledged
5 ms before three of five disks were rolled back is lost without evidence, so the scenarios first let every voter receive the log.

With 3 voters, a wrong replica and one that needs a snapshot leave no majority of digests. Of 300 seeds, 6 needed the operator to empty the wrong replica,
and in 2 it had already been copied; those runs check the history but not convergence.

Frequent scrubs broke replay in 7 of 30 seeds, because the steps of a scan depend on background compactions. With a whole scan in one event, all 30 replayed.

## The production gateway

The gateway was a model, with its own term check, retries and deadlines, so no defect in the real ones could fail a seed. The figures above are from that model.
Now the simulator steps the gateway's loop (`eventloop.NewStepped`) and carries its calls (`rpc.Transport`). Clients outlive gateways, repeat half of their writes
at any gateway with one Idempotency-Key and deadline, and also copy and renew.

| clock | outcome |
|---|---|
| A parameter | Not built. It changes dozens of calls, and each later `time.Now` would break replay. |
| A `testing/synctest` bubble that sleeps until the virtual time before each entry into a gateway (chosen) | No production code changes, and the stepped loop fixes the order. All gateways share one clock rate. |

Seeds 1 to 31, less 8, 16 and 24, passed, and seeds 8, 16, 24 and 32 passed and replayed. They found no bug. A seed with 20 s of faults took about 3 s on a busy machine.

## Open fault: a control node is refused as a copy of the cluster

At 0445ca9, `go test ./internal/simulation -run TestSeeds -fault-duration 1m -seed-count 1 -first-seed 930246` violates convergence. The cause is in the product.

1. A partition isolates control-1 and control-4, and the majority admits a replacement of control-1 at another address.
2. The old control-1 restarts during the partition, with a generation that outranks its replacement's. Only control-4 saves that incarnation.
3. When the partition ends, the old process is refused and exits. But control-4's vector now contradicts a running process, so `checkSameCluster` refuses
   each of its handshakes with `ErrOtherCopy`. It is dead in the map and its replicas have been replaced, so no simulated peer connects to it.

The cluster loses one control node; each control node on the minority side could be affected (reasoned). The refusal precedes every message, the stale replicas
have no leader, and the history check passes. The seed also fails without the branch that 41add39 added.

Between registries alone, a restart of the refused node does not help, because its vector is saved. It is admitted after a start on an empty directory, after
the replacement has restarted to a higher generation, or after a peer has connected to it, which ends the replacement's incarnation with `ErrOutdated`.

Removing `isNewer(claimed, known)` from `checkSameCluster` makes the seed pass, but was not kept: a real copy whose other nodes fail a probe could then supersede
running processes of the original, and such a merge has lost acknowledged puts ([incarnations.md](incarnations.md)).

## Not simulated

The RPC and HTTP layers; the gateway's background tasks, pacing and streamed values; the loops in packages `control`, `storage` and `routing`; the mover's planning policy; tokens and
quotas; full disks; the checks of the admin API; `accept-rollback`; a second process of a storage node or gateway. A crash keeps all unsynced data or none, because `MemFS` picks a part in the order of a Go map. A
crash cannot fall between a write and its sync. The log's and the segment store's own tests cover torn writes.
