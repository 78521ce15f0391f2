# `majority_reachable_but_unavailable` (KB33, KB38)

Found by an independent model tester of the consensus layer, and by the simulation.

## A gateway reaches every voter but the leader

- **Symptom:** The group's keys got 503 for as long as the link was down.
- **Cause:** Only the leader serves requests, and the gateway had one path to it.
- **Fix:** After a failed dial, the gateway asks another voter to relay a TCP stream to that node. TLS and the greetings remain end to end, so this is only another network path: no rule on deadlines, terms or incarnations changes, and it carries every method, including the root group's.
  The search runs in the background, so calls to a node that is down fail as early as before. Twice a second the gateway probes both paths. It leaves a paused relay, and returns to the direct link.
  It uses a relay only while it reaches a majority of one of the node's groups directly, and from feature level 2 on.
- **Gaps that an independent model tester found:** A leader that the root group suspected got no relay (`domain_link_failure_disables_relay`), and probes of 1 s were too short for round trips of 350 ms (`slow_links_disable_relay`). A suspect node is now relayed, and a probe has the time of a handshake.
- **Rejected:** Forwarding each call, because the leader would have to trust the follower for the caller's identity and incarnation. Moving leadership on a gateway's word, because two gateways with different failed links would move it without end. Failing `/readyz`, which would remove every gateway whenever one group has no leader.
- **Cost:** Requests wait about 6 s when the link fails, and then take one more hop. A change of path ends the calls in progress, which are repeated. Until the map lists a stopped control node as dead, each gateway makes up to 8 more handshakes per second.
- **Tests:** `TestRelayCarriesCallsWhileTheDirectLinkIsDown`, `TestRelaysAreAMajorityOfTheDestinationsGroup`.

## A voter restarts while 2 others of 5, or 1 of 3, are down (KB38, open)

Let A restart, B and C run, and D and E be down. A cannot tell its intact disk from one that was rolled back past
an entry which A, D and E committed. B and C look the same in both cases, so any rule that lets the three elect a leader loses that entry in the second. One rollback with crashes is within the fault model,
so the wait is necessary after a crash of the machine (`restarted_voter_awaits_absent_voters`). The status now names D and E (`TestStatusNamesTheVoterThatARestartedOneAwaits`).

An independent model reviewer noted that a clean stop could avoid the wait. Two designs were added to the rejoin model, and each ran 18,000 random schedules with 3 and 5 voters, with and without changes of voters:

| evidence of a clean stop | result |
|---|---|
| A marker on A's disk | Unsafe. A copy of the stopped disk has the marker too. 78 schedules failed, with lost entries, two leaders or a panic, and a directed one loses an entry with 5 voters. |
| A random token in the memory of each of 2 peers (1 with 3 voters), and on A's disk. A skips the rejoin if both attest their token. | No violation, and the group serves with D and E down. |

So nothing on the disk can tell a stopped disk from an older copy, but the peers can: every rejoin quorum includes one of them. The second design needs three rules:

- A token is valid only for the first start of A that its holder hears of. Without this, a directed schedule loses an entry.
- A answers no poll until a holder has answered. Otherwise it can promise a fence to a peer and forget it in a rollback that leaves the tokens valid, and a directed schedule loses an entry.
- A holder attests nothing after a change of voters in its log. This rule comes from reasoning, and no schedule removes it.

That model had one process per node. With two, [the tokens lose entries too](../clean-stop-tokens.md), so they were not built.
After a clean restart on real processes, with 3 and with 5 voters, the status named exactly the stopped voters, and starting one of them ended the outage.

## One of 3 replicas differs, and the third is down or empty (KB33)

- **Symptom:** Every request for the group's keys got 503 (`kb33_wrong_replica_stops_group`).
- **Cause:** Two digests with valid checksums differ, and nothing shows which is wrong, so the leader refused everything.
- **Fix, for gets:** From feature level 2 on, a disputed leader reads the heads on its own replica and on another, each after a read barrier, and answers for each key whose head is equal or absent on both.
  With one damaged replica, that is the intact one's answer. Neither replica may be an unconfirmed copy, or an unscrubbed store of 0.1.0, because those can share the damage.
- **Cost:** Such a get takes two read barriers and a call, and uses no cache of the leader. Two replicas that were damaged independently and have the same wrong head would confirm each other, as they would in a scrub. The damage of two replicas is outside the fault model.
- **Tests:** `TestDivergedLeaderAnswersOnlyWithHeadsThatAPeerConfirms`, `TestDivergedLeaderRefusesAKeyThatOneReplicaDoesNotOwn`, `TestDivergedLookupNeedsTwoIndependentReplicas` and `TestDivergedLookupKeepsTheOtherRefusals`.
- **Still 503 (`kb33_wrong_replica_stops_writes`, open):** The keys that differ cannot be served. For the rest, no fix was built:
  - A write's result also depends on the version counter, the stored results and the clock, any of which may be the wrong record, and its entry carries the leader's copy of the previous head.
  - A key with an expiry depends on the leader's clock, which continues from its stored state.
  - A list would need the same comparison for each page.
- **Why no replica can be chosen:** Let stores X and Y differ in a record whose entries have been compacted. X intact and Y damaged looks the same as the reverse, so any rule that continues from one store is wrong in one of the two cases.
  A checksum in each record would decide a changed record, but not a lost or an outdated one. Setting either store aside also needs the third voter for the rejoin.
- **What could be safe, by reasoning:** Choose neither, as for gets. The leader would confirm the previous head with its peer before it proposes, both would apply the entry, and it would acknowledge only equal results.
  That still serves no write if the wrong record is the version counter or the clock. And a write whose results differ has already committed: it ends with an unknown outcome, and its retry would read one replica's stored result.
  So retries, sweeps and expiry would need the comparison too. That is a second write path for a state that needs damage and an outage at once, and ends when the third voter starts.
