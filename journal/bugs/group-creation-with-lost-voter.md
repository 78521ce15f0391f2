# `group_add_with_lost_voter`, `group_creation_outlives_lost_voter`

- **Found by:** Independent model testers of operations and of the consensus layer.
- **Symptom:** A group that was added as one of its voters was lost stayed in creation, and the status reported that its keys got 503.
- **Cause:** Creation waits for every voter, and the voters of a group in creation never changed. With 3 voters, the others cannot even elect a leader.
- **Fix:** The group stores nothing yet, so from feature level 2 on it is created again with new replica ids, once the storage nodes have confirmed the root group's history.
  The status has `is_creating`, and calls that degraded.
- **Rejected:** Ending the creation without dead voters, which helps only groups of 5.
- **Cost:** None.
- **Test:** `TestGroupIsCreatedAgainWithoutLostVoter`, `TestGroupIsCreatedAgainWithNewReplicaIDs`, `TestGroupInCreationIsNoOutage`.
