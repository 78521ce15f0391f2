# A failed third write was forgotten

`failed_write_forgotten` was found by an independent model tester (area: storage).

- **Symptom.** About 15% of the values of a partition kept 2 copies under a healthy status, if another member then paused or the root leader died (the third case of `KB12`).
- **Cause.** The report named no member, so any member that was not up explained it. It also waited for its pass only in the leader's memory.
- **Fix.** Reports name the member. The leader commits them as gaps, and the reporter keeps them until then. A gap closes when that member's required floor passes it, by a pass, a return or a replacement.
- **Rejected.** Starting the pass at once, with which repeated reports keep a move from finishing. Keeping unnamed reports, which triples the passes after each restart of a storage node. A pass while another member is down, which made `missing` name a responsive node in `TestUnresponsiveHolderLeavesKeysUnconfirmed`.
- **Cost.** At most one root command per plan, and no epoch. Below feature level 2, only the leader and the reporter remember a gap.
- **Test.** `TestFailedWriteOutlastsASecondFault`, `TestAcknowledgedDamageSurvivesARestartOfTheRootGroup`.
