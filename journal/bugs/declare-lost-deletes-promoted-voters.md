# A recovery deleted voters that had just been promoted

`declare_lost_deletes_promoted_voters`. Found by an independent model tester of the simulation, from seed 2005310.

## Symptom

`declare-lost` ran for one group while a drain replaced the voters of another. The new voters of that intact group committed puts for 2 s, and then all deleted their replicas.

## Cause

After a recorded loss, the root leader adopts the voters that each group reports, and every other replica is deleted. The group's leader pursued its earlier target for 100 more ticks, so the report could be outdated before the adoption committed.

## Fix

- A node that sees a group as unconfirmed, or not at all, cancels that target. It reports the epoch of the map that it has followed.
- A report counts as current only from the leader, because a follower does not know of a proposed change. An earlier survey must also show that every voter has followed the map of the new generation.
- A group that may have been restored is confirmed only if every control node has answered. Otherwise restored voters could displace newer ones on a silent node; this case is from reading the code.

## Rejected

- Converging to the current voters instead of canceling: after a declaration, that target would add the lost voters again.
- Never deleting a voter that has a leader: restored voters with a leader of their own would then run forever beside the real group.

## Cost

A second survey, of up to 3 s, in each attempt that has an unconfirmed group. After a recovery command, a group changes its voters only once each of them runs, is removed or is declared lost, which the route repair needs anyway.
A node of an earlier release reports no epoch and is trusted as before, so the fix holds once all control nodes are upgraded.

## Tests

`TestAdoptionKeepsTheVotersOfAChangingGroup`, `TestRestoredGroupIsNotConfirmedWhileAControlNodeIsSilent`, and in the full fault suite `TestRecoveryCommandDuringAnOperation`.
