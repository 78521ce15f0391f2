# Overwrites started endless moves

`overwrites_cause_endless_moves` was found by an independent model tester (area: storage).

- **Symptom.** At 74% of its capacity, an idle cluster stayed critical and kept moving data. This is the state of `KB34`, without an outage.
- **Cause.** Garbage filled nodes before their next audit. Destinations were judged without their incoming groups, so they filled too, and the groups moved back.
- **Fix.** A filling node is audited whenever its free space has fallen by a quarter. A move needs space for all incoming groups, at their estimated size. That budget replaces the limit on reliefs, which kept a node with unfinished groups from relieving full members (`KB34`).
- **Rejected.** Delaying moves off a full node, which fails puts meanwhile.
- **Cost.** Up to 8 more audits while a node goes from filling to full. A drain [needs space on its destinations](garbage-stalls-drain.md).
- **Test.** `TestMovesOffFullNodesFitTheirDestinations`, `TestUnfinishedMovesDoNotPreventAReliefThatFits`, `TestFillingNodeIsAuditedAgainAsItsFreeSpaceFalls`.
