# `cluster up` failed directly after SIGKILL

`cluster_up_after_kill` was found by an independent model tester of the known bugs.

- **Symptom.** It reported that a node had exited, and had not started it.
- **Cause.** A process whose threads were still exiting counted as running.
- **Fix.** `Up` first waits for each node with a pending SIGKILL.
- **Rejected.** Counting it as stopped at once, while it still holds its port and locks.
- **Cost.** None.
- **Test.** `TestNodeCountsAsStoppedDirectlyAfterSIGKILL`.
