# One fast write disabled the exclusion of slow nodes

`fast_write_disables_slow_exclusion` was found by an independent model tester.

- **Symptom.** After all disks had slowed to 40 ms, a node with 900 ms stayed up in an idle cluster.
- **Cause.** The fix of `KB31` measures queueing against the gateway's fastest write ever, so slower disks looked like a permanent overload.
- **Fix.** The baseline is the fastest write since the last 32 to 64 writes that overlapped no other.
- **Rejected.** A window of time, in which the queues of a lasting overload would become the baseline.
- **Cost.** None. A gateway whose writes always overlap keeps its baseline.
- **Test.** `TestBaselineRisesOnlyWithWritesThatDoNotOverlap`.
