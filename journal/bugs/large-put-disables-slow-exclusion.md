# A large put disabled the exclusion of slow nodes

`large_put_disables_slow_exclusion` was found by an independent model tester who reviewed the fixes of the status and the scheduler.

- **Symptom.** In an idle cluster with writes of 40 ms, a node with 900 ms stayed up.
- **Cause.** The fix of `KB31` measures queueing against the fastest write so far, less an estimate of its transfer. For a large put that was 0.
- **Fix.** The baseline is the whole duration of the fastest write, and ignores renewals.
- **Cost.** None.
- **Test.** `TestLargePutsAndRenewalsDoNotMakeAnIdleClusterOverloaded`.
