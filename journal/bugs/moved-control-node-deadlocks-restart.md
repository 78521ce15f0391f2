# `moved_control_node_deadlocks_restart`

- **Found by:** An independent model tester of the consensus layer.
- **Symptom:** All control nodes restarted, one at a new address, and no group elected a leader again.
- **Cause:** Replies to its polls went to the address in the map, which changes only through the root group.
- **Fix:** After a failed dial, a client tries the address of the node's newest known incarnation.
- **Failed attempts:** None.
- **Cost:** A failed dial can take one more dial timeout.
- **Test:** `TestMovedNodeRejoinsWithoutRootLeader`.
