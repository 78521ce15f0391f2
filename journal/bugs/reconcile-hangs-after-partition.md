# A long request waited for a partitioned gateway

`reconcile_hangs_after_partition` was found by an independent model tester of the fixes to backup and import.

- **Symptom.** `certkv reconcile` did not move to its second gateway while the packets to the first were dropped.
- **Cause.** [The probe](reconcile-hangs.md) counted every error as progress, so each dial timeout reset the stall timer.
- **Fix.** Only a response or a refused connection counts.
- **Cost.** None.
- **Test.** `TestOnlyARefusedDialCountsAsProgress`.
