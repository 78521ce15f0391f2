# A rollback of an index group raised no alert

`index_rollback_raises_no_alert` was found by an independent model tester (area: library contracts).

- **Symptom.** The status was critical while `certkv_cluster_problems` was 0.
- **Cause.** The metric counted only the scheduler's problems, and the admin API added others.
- **Fix.** The collector builds the same status as the admin API.
- **Cost.** A scrape of the root leader calls each index group, and takes up to 0.9 s if one has no leader.
- **Test.** `TestTooFewVotersAreAProblemInTheStatusAndTheMetrics`.
