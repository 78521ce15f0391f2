# Restored voters elected a voter of the discarded history

`added_node_halts_restored_group`. Found by an independent model tester of the fixes of the recovery commands.

**Symptom.** A control node that was added after a backup started beside the restored ones, while these could elect no leader for 3 s. It became the leader, and the group halted with two histories.

**Cause.** Raft compares logs by their last term, and the discarded history had the higher one. A voter cannot tell such a candidate from one that joined in entries which the voter has missed.

**Fix.** A vote for a candidate from outside the voter's membership carries the voter's commit position. The candidate counts it only if it has that entry (`consensus/conditional_votes.go`).
Every possible leader of one history has it, so no valid election is lost. A candidate that wins with voters of its own history still halts the group.

**Rejected.** Ignoring such a leader instead of halting: two histories could then serve at once.

**Cost.** One read of the store per such vote. A candidate of 77eb4b2 ignores the position.

**Tests.** `TestVoterOfADiscardedHistoryDoesNotLeadDuringAnOutageOfRestoredVoters` and `TestVoterThatMissedAChangeElectsTheAddedVoter`.
The script's pauses met the window only by chance; it now partitions the restored nodes.
