# `old_counts_file_counts_twice`

- **Found by:** an independent model tester of the fixes to the tools. [An earlier fix](kb54-killed-gateway-loses-request-counts.md) caused it.
- **Symptom:** After an older copy from the same boot had replaced a gateway's file, 200 gets were billed as 400.
- **Cause:** Nothing tied the slots to the last report in the totals.
- **Fix:** The file has the sequence of its last acknowledged report, and the report with the adopted counts names it. From feature level 2 on, the leader answers without adding that report if the totals have a later one. The state machine is unchanged.
- **Regression:** A deposed leader judged by its stale totals, and dropped valid counts (`deposed_leader_drops_request_counts`, found by an independent model tester of this fix). Such a report now waits for a read barrier.
- **Result:** With 24 kills and stops of a gateway, 6 of them while all control nodes were paused, the totals were exact in 3 of 3 runs.
- **Limit:** A copy still counts twice if it has a damaged report, or beyond a report's 50,000 rows. One from before the first acknowledged report has [its own fix](first-counts-file-counts-twice.md).
- **Design for that, reasoned and not built:** The leader's reply would say that it dropped a report, and the gateway would then drop the other adopted rows. A damaged report needs its sequence outside its checksum.
- **Later:** [Both cases were fixed](counts-lost-or-repeated-at-a-kill.md), without a change of the reply.
- **Cost:** The dropped report also has the new process's first counts. It is also dropped if a process without the file has reported in between.
- **Test:** `TestOnlyAReportOfAdoptedCountsHasAPreviousSequence`, `TestCountsFromAnOldCopyOfTheFileAreNotAddedAgain`, `TestLeaderWithoutAQuorumDropsNoInheritedReport`.
