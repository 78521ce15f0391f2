# `new_group_accepts_refuted_step`

- **Found by:** an independent model tester of the clock fixes.
- **Symptom:** Control clocks were 4 s ahead, and keys expired 4 s early after a move to a new group.
- **Cause:** A group without a range takes the voters' time, and a move tolerated 5 s.
- **Fix:** The target refuses the move if the gateways side with the source's time. See [clock-outages.md](../clock-outages.md), which has the cost.
- **Test:** `TestMoveIsRefusedIfTheTargetHasAcceptedAContradictedStep`.
