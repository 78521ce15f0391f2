# `declare-lost` timed out if the lost nodes were silent

Found by a model while it reproduced `kb6_declared_nodes_acknowledge_writes`, whose declaration sometimes failed.

**Symptom.** With two of three control nodes behind a partition that drops packets, 19 of 28 declarations ended with an unknown outcome after 9 s. One cluster refused five in a row.

**Cause.** Each of the declaration's three steps looked for its group's leader among all replicas, and waited 2 s at each lost one. Killed processes refuse connections at once, so the tests did not show it.

**Fix.** These calls pass over the nodes that they declare lost. 6 of 6 declarations then succeeded, in 5 to 7 s.

**Cost.** None.

**Test.** `TestCallLeaderMakesNoAttemptAtSkippedNodes`. A refused declaration is now a setup failure of the script.
