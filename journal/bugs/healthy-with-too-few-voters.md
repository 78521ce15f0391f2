# The status was healthy with 2 voters

`healthy_with_too_few_voters` was found by an independent model tester (area: operations).

- **Symptom.** After the removal of one of 3 control nodes, `status --wait` permitted a maintenance in which every get failed.
- **Cause.** The health never counted voters.
- **Fix.** A group with voters in fewer than 3 domains is a problem, with its remedy, which also raises ProblemsReported.
- **Rejected.** Reporting 4 voters, which tolerate as many failures as 3. Refusing the removal, which would keep a lost node's credentials valid.
- **Cost.** None.
- **Test.** `TestTooFewVotersAreAProblemInTheStatusAndTheMetrics`.
