# A full member blocked a move for good

`full_member_stalls_repair` was found by an independent model tester (area: storage).

- **Symptom.** A drain never finished and values kept 2 copies, although four nodes had space. A returned member without space (`KB34`) had the same effect.
- **Cause.** A full member was evacuated only after the move, which waited for that member's pass.
- **Fix.** It is evacuated once it is the only member that is not reconciled. The status names full nodes while groups are degraded.
- **Rejected.** Replacing it at once, which adds holders before any previous member is released.
- **Cost.** None: the member would leave after the move anyway.
- **Test.** `TestFullMemberThatCannotReconcileDoesNotBlockADrain`.
