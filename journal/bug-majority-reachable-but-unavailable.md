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

## Outages that remain

- **A voter restarts while 2 others of 5, or 1 of 3, are down.** Let A restart, B and C run, and D and E be down. A cannot tell its intact disk from one that was rolled back past
  an entry which A, D and E committed. B and C look the same in both cases, so any rule that lets the three elect a leader loses that entry in the second. One rollback with crashes is within the fault model,
  so the wait is necessary after a crash of the machine (`restarted_voter_awaits_absent_voters`). The status now names D and E (`TestStatusNamesTheVoterThatARestartedOneAwaits`).
  An independent model reviewer confirmed that, and noted that a clean stop could avoid the wait: A could leave its final term, vote and log position with B and C. A record in tmpfs could probably do the same after a kill. Neither was built, because each is a new rejoin protocol for an outage that ends when D or E starts.
- **One of 3 replicas differs, and the third is down or empty (KB33).** Two digests with valid checksums differ, and nothing shows which is wrong. Serving either can give a wrong answer for the records that differ.
  So it cannot be fixed completely, but the reviewer argued that it could be narrowed to those records. A get is safe if both replicas return the same head and agree on its expiry.
  That needs a second read path on which followers serve, and was not built. Writes would still wait, because each entry carries the leader's copy of the previous heads, which would spread a wrong one.
