# A slow node stayed excluded long after its recovery

`kb31_recovered_node_stays_excluded` is the part of `KB31` that the list of known bugs recorded as a limit.

- **Symptom.** A node whose writes were fast again stayed excluded for up to 10 minutes, and the status critical.
- **Cause.** Only writes show a recovery, and each exclusion was four times as long as the last, so that one would outlast the repair delay.
- **Fix.** An exclusion lasts at most 20 s, and those from the third on add up to the repair delay. The penalty for repeated returns still keeps placement groups from moving back to the node at once.
- **Rejected.** A probe by the root leader, which sees neither a gateway's link nor a disk that is slow only under load.
- **Cost.** A slow node that cannot be replaced returns for about 2 s every 20 s, and reconciles each time. In the scheduler's simulation, two slow nodes were up with placement groups for 15.4 s of 10 minutes, instead of 10.2 s.
  Two that keep getting writes are up for 108 s of 10 minutes together, instead of under 30 s, and never at once, so no put waits for them. Both cannot be had: only writes show a recovery, a trial takes 2 s, and the script's node cannot be replaced.
- **Test.** `TestRecoveredNodeIsReadmittedSoonAfterAnyNumberOfExclusions`, `TestExclusionsAddUpToALongRepairDelay`.
  `TestSlowDomainsAreExcludedAndReadmittedOneAtATime` reported late writes for nodes without placement groups, which no gateway can. It now counts members only, with the same limits. `TestNodesThatStaySlowAreUpForATenthOfTheTimeAndOneAtATime` keeps its input, with a limit of 2 minutes.
