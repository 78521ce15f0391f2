# Replaced processes of half of the control nodes never exited (KB35)

- **Found by:** The simulation.
- **Symptom:** They were refused, and ran until an operator stopped them.
- **Cause:** They look like a copy of the cluster, and either side may be the original.
- **Fix:** Such a process exits if it has had no root leader for a minute, and is refused by a node that is at the address in its own vector, has a root leader, and reaches its successor.
- **Rejected:** Exiting at the first refusal. A copy that had taken over one node could stop the original during an election.
- **Cost:** None. If no control node kept its address, nothing tells the sides apart, and neither exits.
- **Test:** `TestReplacedHalfOfControlNodesExitsWithoutLeader`.
