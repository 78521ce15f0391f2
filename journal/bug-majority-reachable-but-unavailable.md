# `majority_reachable_but_unavailable` (KB33, KB38)

Found by an independent model tester of the consensus layer, and by the simulation. These outages remain.

- **A voter restarts while 2 others of 5, or 1 of 3, are down.** Let A restart, B and C run, and D and E be down. A cannot tell its intact disk from one that was rolled back past
  an entry which A, D and E committed. B and C look the same in both cases, so any rule that lets the three elect a leader loses that entry in the second. One rollback with crashes is within the fault model,
  so the wait is necessary. The status now names D and E (`TestStatusNamesTheVoterThatARestartedOneAwaits`).
- **One of 3 replicas differs, and the third is down or empty (KB33).** Two digests with valid checksums differ, and nothing shows which is wrong. Serving either can give a wrong answer.
- **A gateway reaches every voter but the leader.** Only the leader serves requests. This is not needed for safety, but a fix needs followers that forward requests, which was not built.
  Moving leadership on a gateway's word would let two gateways with different failed links move it without end. Failing `/readyz` would remove every gateway whenever one group has no leader.
  The gateway closes the connection after its 503, so a retry through a load balancer can reach another one.
