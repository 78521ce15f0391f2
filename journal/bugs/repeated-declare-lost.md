# A repeated declaration left recovered groups without a leader

`repeated_declare_lost`. Found by an independent model tester of the simulation, from the seeds 2005310, 3001002 and 3002827.

## Symptom

A second loss was recorded, by the operator or by the root leader, while a lone survivor sent snapshots to two successors. The group never had a leader again.

## Cause

The survivor reported itself as the only voter, and promoted the successors before the adoption, which then deleted them.

## Fix

That of the [promoted voters](declare-lost-deletes-promoted-voters.md).

## Rejected

Omitting the second record if all nodes are already removed: the root leader's own record has the same effect.

## Cost

None beyond that fix.

## Tests

The case `a survivor adds successors` of `TestAdoptionKeepsTheVotersOfAChangingGroup` scripts the sequence of the three seeds in virtual time.
