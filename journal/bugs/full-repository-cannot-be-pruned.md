# `full_repository_cannot_be_pruned`

- **Found by:** an independent model tester of the clients and tools.
- **Symptom:** Once backups had filled their filesystem, every backup and prune failed, although three quarters of the repository were unneeded.
- **Cause:** A prune copied the needed values out of all sparse packs before it deleted anything.
- **Fix:** If those copies do not fit, it repeats with a budget for them: first none, then one pack's, then twice as much each time. Each step is a whole prune, so the rules for crashes and concurrent backups are unchanged.
- **Failed attempt:** The first version deleted the expired backups before any step had read the sparse packs. An independent model tester of the fix lost the only intact backup that way (`full_prune_deletes_despite_damage`). A step that deletes a backup now verifies the packs that it skips.
- **Cost:** On a full filesystem, the index is built once per step. A prune still needs space for one pack, and says so.
- **Test:** `TestPruneCompactsAFullRepositoryInSteps`, `TestPruneOfAFullRepositoryDeletesNothingIfAKeptValueIsDamaged`.
