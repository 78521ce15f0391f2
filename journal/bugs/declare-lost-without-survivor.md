# Recovery commands took a group's target voters for its voters

`declare_lost_without_survivor`. Found by an independent model tester of the operating procedures.

## Symptom

All voters of an index group were down for longer than the repair delay. `group list` named three empty successors as its voters, and `declare-lost` took them for survivors and removed every node with the data.

## Cause

The map's voters are a target, which the scheduler also changes for a group without a leader. The status, `declare-lost` and `salvage` read them as the membership.

## Fix

- For a group without a leader, the status lists every replica of the map.
- `declare-lost` asks the other control nodes first. A survivor is a running voter of the newest membership that has state. Without one, or with only the leaving voters of a joint configuration, it refuses before it removes a node.
- `salvage` takes the membership of the newest store, and replays the changes in the log. Of a joint configuration it keeps the outgoing half. Only without a readable membership does it use the map.

## Rejected

Keeping the scheduler from replacing the voters of a group without a leader: a group can also lose its leader just after a change has started.

## Cost

`declare-lost` takes 0.5 s longer, or 3 s if a remaining node of such a group is silent, and its preview needs a running survivor of each index group without a leader.

## Tests

`TestDeclareLostRefusesToRemoveEveryHolderOfAGroup`, `TestSurvivorsAreVotersWithState` and `TestSalvageTakesTheVotersFromTheLogAtEachStepOfAChange`.
