# Two histories with equal terms

`old_disk_diverges_silently`, and the equal terms of `KB5`. Found by an independent model tester of operations.

**Symptom.** All control nodes started on a backup by mistake. Four returned to their newest disks. The fifth rejoined, became the leader, answered 404 for 200 of 200 acknowledged keys and served 20 deleted ones.

**Cause.** Both starts from the backup's state elected leaders in the same terms. Raft took the idle entries of one history for a prefix of the other, and never sent the true ones.

**Fix.** Terms come in blocks of 2^20. The fence of a rejoin is the first term of the next block, and a candidate that has won its pre-vote there moves to a random term of that block (`protocol/random_term.go`).
Two histories then share a term with a probability of about 2^-19, so the existing comparisons of logs and snapshots find the conflict, and the group halts.

**Rejected on paper.**

- A random fence. An abandoned rejoin leaves a minority in a term above a later fence, and two successive rollbacks then allow two leaders in one term. A third round of polls repairs that, but lengthens every restart.
- A checksum of the preceding entry in each append. It misses empty entries and compacted logs, and changes the frame format.

**Evidence.** The rejoin model, with blocks of 8 terms, had no violation in 13,200 random schedules or in the directed ones.
Random terms hide some double votes from the directed schedules, so `TestRejoinSchedules` also runs each with consecutive terms.

**Cost.** No message delay: both vote requests leave together. A term takes 3 or 4 bytes in a log entry instead of 1.
The rejoin of the previous release fences only one term, so until feature level 2 a candidate [repeats its pre-vote](pre-upgrade-backup-diverges-silently.md). Its nodes may also fence below an abandoned fence of a new node, which matters only if two of them roll back during one election.

**Tests.** `TestTwoStartsOnOneBackupConflict`, `TestSingleVoterUsesNewTermsOnABackup`.
