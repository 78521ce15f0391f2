# The status was healthy while a node restored lost copies

`removed_files_reported_healthy` was found by an independent model tester (area: storage).

- **Symptom.** After the removal of a running node's segment files, `status --wait` succeeded with a fifth of the copies back. Repeating that for each domain lost about half of 20,000 values.
- **Cause.** A node reported a lost copy only after its restore had failed.
- **Fix.** Each heartbeat reports the placement groups of unfinished restores. The report also voids the node's confirmation for `node remove`, and postpones the release of previous members once per move.
- **Rejected.** A report for every lost copy, which costs three passes for a body that is back within milliseconds.
- **Cost.** A pass of each affected group. The script's wait takes 10 s instead of 4.
- **Detection.** A node with many files checks them every 8 s instead of at 1 ms per file, and its `report_age` includes the age of that check.
- **Test.** `TestUnfinishedRestoreIsReportedAsDamageOnce`, `TestLostCopyPostponesTheReleaseOfPreviousMembersOnce`.
