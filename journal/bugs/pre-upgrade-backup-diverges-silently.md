# Two starts on a backup of 77eb4b2 used the same terms

`pre_upgrade_backup_diverges_silently`. Found by an independent model tester of the fixes of the recovery commands.

**Symptom.** An upgraded cluster started by mistake on disks that were saved under 77eb4b2. Four nodes returned to their newest disks; the fifth served 404s and deleted keys.

**Cause.** [Random terms](old-disk-diverges-silently.md) waited for feature level 2, which such disks lack. The upgrade and the mistaken start both elected a leader in the first term after the fence.

**Fix.** Below level 2 a candidate also moves to a random term, but repeats its pre-vote there. That raises a quorum before any vote is requested, which is what the rejoin of 77eb4b2 relies on.

**Rejected.** A new election once the level is raised: the entries before it would still share a term.

**Cost.** Until level 2, the election after a restart takes one more round trip and sync.
An abandoned pre-vote can leave a minority above the fence of a node of 77eb4b2. As with an abandoned fence, that matters only if two such nodes roll back during one election.

**Tests.** `TestTwoStartsOnABackupBelowFeatureLevel2Conflict`, and `TestCandidateBelowFeatureLevel2IsOneTermAheadOfAQuorum`, which replaces the test of consecutive terms. `TestRejoinSchedules` runs with all three kinds of candidate.

**Removed.** No running node is older than 33871786 any more, so every candidate now requests votes in its random term at once. The schedules of the rejoin needed consecutive terms to expose a second vote, and now give all candidates
one offset instead. With seven planted defects of the rejoin, the same schedules failed before and after.
