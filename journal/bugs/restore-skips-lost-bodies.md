# A restore skipped keys whose bodies were lost

`restore_skips_lost_bodies` was found by an independent model tester of recovery.

- **Symptom.** After all storage disks were emptied, a restore exited with 0 and every key still got 503.
- **Cause.** A key with an equal head counted as restored.
- **Fix.** The restore reads `/missing`, and puts equal keys with those hashes again, with `If-Match`. If that list is truncated or has unconfirmed groups, it puts all equal keys again.
- **Rejected.** A get of each equal key: a gateway's cache hides a loss, and each failure takes 30 s of retries.
- **Cost.** Those keys get new versions. With an incomplete list, a repeated restore takes as long as the first. A loss that the cluster has not noticed [needs `--overwrite`](restore-skips-unnoticed-damage.md).
- **Test.** `TestRestorePutsEqualKeysWhoseBodiesMayBeLost`.
