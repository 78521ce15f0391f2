# `removed_voter_blocks_rejoin`

- **Found by:** An independent model tester of operations.
- **Symptom:** A stopped voter of three was removed, another restarted before the successor had joined, and the cluster stayed down until `declare-lost`.
- **Cause:** The restarted voter needed the removed one, whose credentials no longer worked.
- **Fix:** If a restart would wait for the node and a successor is up or joining, the removal drains it and answers 503 until it has left. The status names the voters that a leaderless group waits for.
- **Rejected:** Letting a removed node vote until it has left, which would delay the revocation.
- **Cost:** The removal takes as long as the successor's snapshots, unless it is forced. Without a successor it proceeds at once, and a restart during the few commits that drop the voter still needs `declare-lost`.
- **Test:** `TestVoterOfThreeIsReplacedBeforeItsRemoval`, `TestVoterIsNeededOnlyIfARestartWouldWaitAndASuccessorExists`.
