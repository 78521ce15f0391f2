# The status of a halted group inverted the operator's choice

`halt_names_rolled_back_witness`. Found by an independent model tester of operations.

**Symptom.** The operator followed the manual to keep the writes from before a rollback, removed the only intact voter, and lost 50 of 50 keys.

**Cause.** The status and the manual took the follower that found the conflict for the intact side. If the intact voter wins the election, a rolled-back one finds it.

**Fix.** The status lists each history with its voters, its last index and the wall-clock time of its last entry, from the [comparison of the logs](newest-disks-halt-group.md).
That comparison also ends the halt when only the leader's side is declared lost, which left a quorum without the witness and so stayed halted.

**Cost.** From feature level 2 on, an entry of the root group carries its leader's wall clock, in 8 bytes. No decision depends on it.

**Test.** `TestHaltNamesBothHistoriesAndEndsWithTheNewestDisks`.

**The script** long kept the history that ends first, a rule that [the manual had withdrawn](halt-times-invert-histories.md). That held only while a rolled-back group went on logging its time.
Since a restarted leader's clock waits for its witnesses, such a group ends at the time of its backup. The script now chooses as the manual does, and checks the members and the end time of the intact history.
